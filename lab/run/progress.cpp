#include "lab/run/progress.hpp"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <fstream>

namespace seawall::lab::run {
namespace {

constexpr size_t kRecentSamples = 5;

struct Usage {
  int processes = 0;
  double cpu_s = 0;
  double resident_mb = 0;
};

/// Adds one process or thread, given its directory under /proc, to the usage of those of its name.
void add_usage(std::map<std::string, Usage>& usage, const std::string& group, const Path& task) {
  std::string line;
  if (!std::getline(std::ifstream(task / "stat"), line)) return;
  const size_t open = line.find('(');
  const size_t close = line.rfind(')');
  const std::vector<std::string> fields = absl::StrSplit(line.substr(close + 2), ' ');
  Usage& sum = usage[fmt::format("{}: {}", group, line.substr(open + 1, close - open - 1))];
  ++sum.processes;
  sum.cpu_s += (std::stod(fields.at(11)) + std::stod(fields.at(12))) / ::sysconf(_SC_CLK_TCK);
  sum.resident_mb += std::stod(fields.at(21)) * ::getpagesize() / 1e6;
}

}  // namespace

void Progress::erase() {
  if (std::exchange(showing_, false)) fmt::print("\r\033[K");
}

void Progress::say(std::string_view text) {
  erase();
  spdlog::info(text);
  fmt::print("{}\n", text);
  (void)std::fflush(stdout);
}

void Progress::show(const std::string& text, Instant now) {
  if (winsize window{}; terminal_ && ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col > 1) {
    erase();
    fmt::print("{}", text.substr(0, window.ws_col - 1));
    (void)std::fflush(stdout);
    showing_ = true;
  } else if (now >= next_print_) {
    next_print_ = now + 5s - world::kTickPeriod;
    say(text);
  }
}

std::string Progress::describe(world::World& world, const traffic::Progress& traffic, Instant now) {
  recent_.emplace_back(now, traffic);
  if (recent_.size() > kRecentSamples + 1) recent_.pop_front();
  const auto& [since, before] = recent_.front();
  const auto due = static_cast<double>(traffic.due - before.due);

  const auto& topology = world.layout().topology;
  int overloaded = 0;
  int announcing = 0;
  for (world::SiteIndex site = 0; site < topology.sites.size(); ++site) {
    overloaded += world.congestion().utilisation(site) > 1 ? 1 : 0;
    announcing += world.is_announcing(site) ? 1 : 0;
  }
  return fmt::format("on time {:>6}  clients {}  flood {:.0f}k/s  sites {}/{} up, {} full  rules {:.0f}/s",
                     due > 0 ? fmt::format("{:.1f}%", 100 * (traffic.on_time - before.on_time) / due) : "-",
                     traffic.connections, world.flood_pps() / 1000, announcing, topology.sites.size(),
                     overloaded,
                     (traffic.rule_changes - before.rule_changes) / std::max(to_seconds(now - since), 1.0));
}

void log_resources(world::World& world) {
  std::map<std::string, Usage> usage;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    add_usage(usage, "threads of the lab", thread);
  }
  for (const auto& [station, node] : world.fleet()) {
    const world::Role role = world.layout().stations()[station].role;
    for (const pid_t process : node.host() != nullptr ? node.host()->processes() : std::vector<pid_t>()) {
      add_usage(usage, std::string(to_string(role)) + "s", fmt::format("/proc/{}", process));
    }
  }
  for (const auto& [name, sum] : usage) {
    spdlog::info("{:>4} x {:<36} {:7.1f} s of CPU in all, {:6.0f} MB each", sum.processes, name, sum.cpu_s,
                 sum.resident_mb / sum.processes);
  }
}

}  // namespace seawall::lab::run
