#include <thread>

#include "base/error.hpp"
#include "bench/gateway/parts.hpp"

namespace seawall::bench {
namespace {

cpu_set_t own_cores() {
  cpu_set_t cores;
  check_errno(sched_getaffinity(0, sizeof cores, &cores), "list this process's cores");
  return cores;
}

}  // namespace

Measured measure(const std::string& name, const Testbed& testbed, Clients& clients, Duration length) {
  auto before = testbed.cpu_seconds();
  Measured measured{clients.measure(length)};
  const Tally& tally = measured.tally;
  if (tally.wrong > 0) throw Error("{}: {} wrong answers", name, tally.wrong);
  std::string parts;
  for (const auto& [kind, seconds] : testbed.cpu_seconds()) {
    measured.cpu_us[kind] = (seconds - before[kind]) / std::max<std::uint64_t>(tally.right, 1) * 1e6;
    parts += fmt::format(", {} {:.1f}", kind, measured.cpu_us[kind]);
  }
  fmt::print(stderr,
             "{}: {:.0f} answered/s, {} handshakes, {} refused ({} at the SYN, {} reset), {} broken, wait "
             "p50 {:.2f} p99 {:.2f} ms; µs of CPU each{}\n",
             name, tally.rate(), tally.opened, tally.refused, tally.shut_out - tally.reset, tally.reset,
             tally.broken, tally.wait_p50_ms, tally.wait_p99_ms, parts);
  return measured;
}

int own_core_count() {
  const cpu_set_t cores = own_cores();
  return CPU_COUNT(&cores);
}

CoresAside::CoresAside(int count) : before_(own_cores()) {
  if (count >= CPU_COUNT(&before_)) throw InputError("--gateway-cores leaves no core for the clients");
  cpu_set_t kept = before_;
  for (int core = 0; CPU_COUNT(&aside_) < count; ++core) {
    if (CPU_ISSET(core, &kept)) CPU_SET(core, &aside_);
    CPU_CLR(core, &kept);
  }
  check_errno(sched_setaffinity(0, sizeof kept, &kept), "give up cores");
}

CoresAside::~CoresAside() {
  sched_setaffinity(0, sizeof before_, &before_);
}

std::optional<cpu_set_t> CoresAside::cores() const {
  return CPU_COUNT(&aside_) > 0 ? std::optional(aside_) : std::nullopt;
}

}  // namespace seawall::bench
