#include "lab/run/usage.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

namespace seawall::lab::run {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPeriod = 5s;

/// A process or a thread.
struct Task {
  Path directory;
  std::string name;
  double cpu_s = 0;
  double resident_bytes = 0;
};

std::vector<Task> tasks_in(const Path& directory) {
  std::vector<Task> tasks;
  for (const Path& task : list(directory)) {
    std::string line;
    if (!absl::ascii_isdigit(task.filename().native().front()) ||
        !std::getline(std::ifstream(task / "stat"), line))
      continue;
    const size_t open = line.find('(');
    const size_t close = line.rfind(')');
    const std::vector<std::string> fields = absl::StrSplit(line.substr(close + 2), ' ');
    tasks.push_back({task, line.substr(open + 1, close - open - 1),
                     (std::stod(fields.at(11)) + std::stod(fields.at(12))) / ::sysconf(_SC_CLK_TCK),
                     std::stod(fields.at(21)) * ::getpagesize()});
  }
  return tasks;
}

void read_backhaul(const Path& process, history::NodeUsage& usage) {
  std::ifstream devices(process / "net/dev");
  for (std::string line; std::getline(devices, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
    if (fields.at(0) != "backhaul") continue;
    usage.received_bytes = std::stod(fields.at(1));
    usage.sent_bytes = std::stod(fields.at(9));
  }
}

/// Since Linux 6.2 the directory's size is the count, which spares listing thousands.
size_t descriptors_of(const Path& process) {
  struct stat status{};
  ::stat((process / "fd").c_str(), &status);
  return status.st_size > 0 ? status.st_size : list(process / "fd").size();
}

double disk_bytes(const Path& disk) {
  double bytes = 0;
  for (const Path& file : list<fs::recursive_directory_iterator>(disk)) {
    if (struct stat status{}; ::lstat(file.c_str(), &status) == 0) bytes += status.st_blocks * S_BLKSIZE;
  }
  return bytes;
}

struct Metered {
  history::Node node;
  Path process;
  Path disk;
};

void record_usage(const std::vector<Metered>& nodes, history::Recorder& recorder) {
  std::map<Path, history::NodeUsage> by_host;
  for (const Task& process : tasks_in("/proc")) {
    history::NodeUsage& usage = by_host[world::process_tree_of(process.directory)];
    usage.memory_bytes += process.resident_bytes;
    usage.descriptors += descriptors_of(process.directory);
    usage.cpu_s += process.cpu_s;
  }
  for (const auto& [node, process, disk] : nodes) {
    history::NodeUsage usage = by_host[world::process_tree_of(process)];
    usage.at = Clock::now();
    usage.node = node;
    read_backhaul(process, usage);
    usage.disk_bytes = disk_bytes(disk);
    if (usage.received_bytes > 0) recorder.add(usage);
  }
}

void log_tasks(std::string_view group, const std::vector<Task>& tasks) {
  std::map<std::string, std::vector<const Task*>> by_name;
  for (const Task& task : tasks) by_name[task.name].push_back(&task);
  for (const auto& [name, alike] : by_name) {
    Task sum;
    for (const Task* task : alike) {
      sum.cpu_s += task->cpu_s;
      sum.resident_bytes += task->resident_bytes;
    }
    spdlog::info("{:>4} x {:<11}{:<17} {:7.1f} s of CPU in all, {:6.0f} MB each", alike.size(), group, name,
                 sum.cpu_s, sum.resident_bytes / 1e6 / alike.size());
  }
}

}  // namespace

void UsageMeter::tick(world::World& world, Instant now) {
  if (now < next_ || (reading_.valid() && reading_.wait_for(0s) != std::future_status::ready)) return;
  next_ = now + kPeriod;
  std::vector<Metered> nodes;
  std::map<Path, history::Role> hosts;
  for (const auto& [station, node] : world.fleet()) {
    if (const world::Host* host = node.host()) {
      hosts[world::process_tree_of(fmt::format("/proc/{}", host->init_pid()))] =
          world.layout().stations()[station].recorded_role();
    }
    if (const auto pid = node.pid())
      nodes.push_back(
          {world.layout().stations()[station].recorded(), fmt::format("/proc/{}", *pid), node.disk()});
  }
  reading_ = std::async(std::launch::async, [this, &world, nodes, hosts] {
    record_cpu(read_cpu(hosts, world.wire().borrowed_cpu()), world.layout().placement.machine);
    record_usage(nodes, recorder_);
  });
}

void UsageMeter::record_cpu(CpuReading reading, int machine) {
  if (last_cpu_) {
    history::CpuUsage usage = usage_between(*last_cpu_, reading);
    usage.machine = machine;
    const double span_s = to_seconds(usage.span);
    std::string text = fmt::format("{:.2f} of {} cores idle", usage.idle_s / span_s, usage.cores);
    const double stolen_s = reading.stolen_s - last_cpu_->stolen_s;
    double outside_s = usage.cores * span_s - usage.idle_s - stolen_s;
    for (const history::RoleCpu& role : usage.roles) {
      outside_s -= role.cpu_s;
      text += fmt::format(", {} {:.3f}", boost::describe::enum_to_string(role.role, ""), role.cpu_s / span_s);
    }
    spdlog::info("{}; outside the lab {:.2f}, stolen {:.2f}", text, outside_s / span_s, stolen_s / span_s);
    recorder_.add(std::move(usage));
  }
  last_cpu_ = std::move(reading);
}

void log_resources() {
  log_tasks("lab thread", tasks_in("/proc/self/task"));
  log_tasks("process", tasks_in("/proc"));
}

}  // namespace seawall::lab::run
