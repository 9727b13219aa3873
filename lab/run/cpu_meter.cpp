#include "lab/run/cpu_meter.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>

#include <fstream>

#include "lab/world/host/host.hpp"

namespace seawall::lab::run {
namespace {

using history::Role;

/// For one of the lab's own threads or processes, by its name.
Role role_of(const Path& task, Role otherwise) {
  static const std::map<std::string, Role> kRoles{
      {"lab-wire", Role::wire},    {"lab-trunk", Role::wire},      {"lab-clients", Role::clients},
      {"lab-bots", Role::clients}, {"lab-app", Role::application}, {"lab-recorder", Role::recorder}};
  std::string name;
  std::ifstream(task / "comm") >> name;
  const auto found = kRoles.find(name);
  return found == kRoles.end() ? otherwise : found->second;
}

void read_idle_time(CpuReading& reading) {
  cpu_set_t usable{};
  ::sched_getaffinity(0, sizeof usable, &usable);
  reading.cores = CPU_COUNT(&usable);
  std::ifstream table("/proc/stat");
  for (std::string line; std::getline(table, line) && line.starts_with("cpu");) {
    // The name, then user, nice, system, idle, idle with I/O under way, two kinds of interrupt, and stolen.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (int core = 0; !absl::SimpleAtoi(fields[0].substr(3), &core) || !CPU_ISSET(core, &usable)) continue;
    const auto seconds = [&](size_t field) { return std::stod(fields.at(field)) / ::sysconf(_SC_CLK_TCK); };
    reading.idle_s += seconds(4) + seconds(5);
    reading.stolen_s += seconds(8);
  }
}

}  // namespace

CpuReading read_cpu(const std::map<Path, Role>& hosts, world::BorrowedCpu borrowed) {
  CpuReading reading{.at = Clock::now(), .borrowed = std::move(borrowed)};
  read_idle_time(reading);
  for (const Path& process : list("/proc")) {
    if (!absl::ascii_isdigit(process.filename().native().front())) continue;
    const auto host = hosts.find(world::process_tree_of(process));
    const Role role = host != hosts.end() ? host->second : role_of(process, Role::other);
    for (const Path& thread : list(process / "task")) {
      std::int64_t running_ns = 0;
      std::int64_t waiting_ns = 0;
      if (!(std::ifstream(thread / "schedstat") >> running_ns >> waiting_ns)) continue;
      reading.threads[thread] = {host != hosts.end() ? role : role_of(thread, role), Duration(running_ns),
                                 Duration(waiting_ns)};
    }
  }
  return reading;
}

history::CpuUsage usage_between(const CpuReading& before, const CpuReading& after) {
  std::map<Role, history::RoleCpu> roles;
  for (const auto& [id, thread] : after.threads) {
    const auto found = before.threads.find(id);
    const CpuReading::Thread earlier = found == before.threads.end() ? CpuReading::Thread() : found->second;
    const double running_s = to_seconds(thread.running - earlier.running);
    history::RoleCpu& sum = roles[thread.role];
    sum.cpu_s += running_s;
    sum.busiest_thread_s = std::max(sum.busiest_thread_s, running_s);
    sum.waiting_s += to_seconds(thread.waiting - earlier.waiting);
  }
  for (const auto& [reading, sign] : {std::pair(&before, -1), {&after, 1}}) {
    for (const auto& [role, cpu] : reading->borrowed) {
      roles[role].cpu_s += sign * to_seconds(cpu);
      roles[Role::wire].cpu_s -= sign * to_seconds(cpu);
    }
  }
  history::CpuUsage usage{.at = after.at,
                          .span = after.at - before.at,
                          .cores = after.cores,
                          .idle_s = after.idle_s - before.idle_s};
  for (auto [role, sum] : roles) {
    sum.role = role;
    usage.roles.push_back(sum);
  }
  return usage;
}

}  // namespace seawall::lab::run
