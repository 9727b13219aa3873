#include "lab/world/mesh/node.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "base/error.hpp"
#include "lab/preload/dials.hpp"
#include "lab/world/mesh/console.hpp"

namespace seawall::embedded {
std::string_view preload_library();
}

namespace seawall::lab::world {
namespace {

namespace fs = std::filesystem;
using scenario::Action;

constexpr Duration kRestartDelay = 1s;

Path library_file() {
  Path path = inside("preload.so");
  if (!fs::exists(path)) write_file(path, embedded::preload_library());
  return path;
}

void append(std::vector<std::string>& lines, const std::vector<std::string>& more) {
  lines.insert(lines.end(), more.begin(), more.end());
}

/// Inside an origin, as in a data centre, most requests and answers are then one packet. The backhaul keeps
/// its MTU.
std::vector<std::string> jumbo_frames(const Layout& layout, const Station& own) {
  std::vector lines{fmt::format("link set backhaul mtu {}", kOriginMtu),
                    std::string("route replace 10.0.0.0/8 dev backhaul mtu 1500")};
  for (const Station& peer : layout.stations()) {
    if (peer.origin == own.origin && peer.role != own.role)
      lines.push_back(fmt::format("route add {} dev backhaul", peer.address.to_string()));
  }
  return lines;
}

}  // namespace

Node::Node(const Layout& layout, StationIndex station, Wire& wire, const NodeOptions& options)
    : layout_(layout), index_(station), station_(layout.stations()[station]), wire_(wire), options_(options) {
  fs::create_directories(disk());
  if (options.preloads) write_dials();
  power_on();
}

Path Node::disk() const {
  return inside("disks") / station_.name;
}

Path Node::dials_file() const {
  return inside("disks") / (station_.name + ".clock");
}

void Node::power_on() {
  const NetworkNamespace& network = host_.emplace().network();
  wire_.plug_new({PortKind::station, index_}, network, "backhaul");
  auto lines = bring_up("backhaul", station_.address.to_string() + "/8");
  if (station_.origin >= 0) append(lines, jumbo_frames(layout_, station_));
  for (const CableIndex cable : cables()) {
    const std::string name = layout_.device_of(layout_.link_of(cable));
    wire_.plug_new({PortKind::link, cable}, network, name);
    lines.push_back(fmt::format("link set {} address {:02x}", name,
                                fmt::join(frame_header(cable, 0).destination.bytes, ":")));
    append(lines, bring_up(name, Layout::site_address(cable).to_string() + "/31"));
    if (layout_.scenario.has_ipv6())
      lines.push_back(fmt::format("address add {}/47 dev {} nodad",
                                  internet::twin_of(Layout::site_address(cable)).to_string(), name));
  }
  if (!cables().empty()) {
    network.set("ipv4/tcp_timestamps", "2");  // With no random offset, they say when a BGP message was sent.
    // Whatever the kernel sends by itself then leaves as well, past the tap.
    lines.push_back("route add default via " + Layout::neighbour_address(cables().front()).to_string());
    if (layout_.scenario.has_ipv6()) {
      const CableIndex cable = cables().front();
      const std::string router = internet::twin_of(Layout::neighbour_address(cable)).to_string();
      lines.push_back(fmt::format("neighbour add {} lladdr {:02x} dev {}", router,
                                  fmt::join(frame_header(cable, 0).source.bytes, ":"),
                                  layout_.device_of(layout_.link_of(cable))));
      lines.push_back("route add ::/0 via " + router);
    }
  }
  network.configure(lines);
}

void Node::power_off() {
  // The cables go first, so that no dying socket is heard.
  wire_.unplug({PortKind::station, index_});
  for (const CableIndex cable : cables()) wire_.unplug({PortKind::link, cable});
  for (const pid_t process : host_->processes()) ::kill(process, SIGKILL);
  reloader_.reset();
  process_.reset();
  host_.reset();
}

void Node::start() {
  if (const auto next = std::exchange(next_disk_, std::nullopt)) {
    // Deleting gigabytes here would keep this machine silent for long enough to count as lost.
    const Path discarded = inside("disks") / (station_.name + ".discarded");
    discarding_ = {};
    fs::rename(disk(), discarded);
    discarding_ = std::jthread([discarded] {
      std::error_code ignored;
      fs::remove_all(discarded, ignored);
    });
    if (fs::exists(*next)) fs::rename(*next, disk());
    fs::create_directories(disk());
  }
  Command command{.arguments = {options_.program, std::string(to_string(station_.role)), "--config",
                                config_of(station_.name), "--state", disk(), "--runtime", "/run/seawall"},
                  .output = log()};
  if (options_.preloads) {
    command.environment = {"LD_PRELOAD=" + library_file().string(), "LAB_DIALS=" + dials_file().string()};
  }
  process_ = host_->start(std::move(command));
  draining_ = false;
  reload_at_.reset();
  if (is_under(Action::pause)) process_->signal(SIGSTOP);
}

std::optional<int> Node::supervise(Instant now, int& starts_left) {
  if (const auto exit_code = process_ ? process_->poll() : std::nullopt) {
    process_.reset();
    if (draining_) return std::nullopt;
    start_after_ = now + kRestartDelay;
    return exit_code;
  }
  const bool kept_down =
      is_under(Action::kill) || is_under(Action::power_off) || is_told_to_leave() || !is_member_;
  if (station_.is_node() && !process_ && !kept_down && now >= start_after_ && starts_left-- > 0) start();
  follow_reload(now, starts_left);
  return std::nullopt;
}

void Node::follow_reload(Instant now, int& starts_left) {
  if (const auto exit_code = reloader_ ? reloader_->poll() : std::nullopt) {
    reloader_.reset();
    if (*exit_code != 0) reload_at_ = now + kRestartDelay;
  }
  if (reloader_ || !process_ || !is_member_ || !reload_at_ || now < *reload_at_ || starts_left-- <= 0) return;
  reload_at_.reset();
  reloader_ = host_->start({.arguments = {options_.program, "reload"},
                            .environment = operator_environment(station_.name),
                            .output = log()});
}

void Node::impose(Action action) {
  faults_.insert(action);
  if (action == Action::power_off && host_) power_off();
  if (!process_) return;
  if (action == Action::kill) process_.reset();
  if (action == Action::pause) process_->signal(SIGSTOP);
  if (action == Action::restart) process_->signal(SIGUSR2);
  if (is_told_to_leave() && !std::exchange(draining_, true)) process_->signal(SIGTERM);
}

void Node::hurry() {
  if (process_ && draining_) process_->signal(SIGTERM);
}

void Node::lift(Action action) {
  faults_.erase(faults_.find(action));
  if (is_under(action)) return;
  if (action == Action::power_off) power_on();
  if (action == Action::pause && process_) process_->signal(SIGCONT);
}

void Node::shift_clock(double seconds) {
  clock_shift_ += from_seconds(seconds);
  write_dials();
}

void Node::delay_syncs(double seconds) {
  sync_delay_ += from_seconds(seconds);
  write_dials();
}

void Node::write_dials() const {
  const preload::Dials dials{clock_shift_.count(), sync_delay_.count()};
  const UniqueFd file(::open(dials_file().c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  check_errno(::write(file.get(), &dials, sizeof dials), "set a node's dials");
}

void Node::copy_disk(const Path& copy) const {
  const std::vector<pid_t> processes = host_ ? host_->processes() : std::vector<pid_t>();
  for (const pid_t process : processes) ::kill(process, SIGSTOP);
  const absl::Cleanup thaw = [&] {
    for (const pid_t process : processes) {
      if (!(is_under(Action::pause) && process_ && process == process_->pid())) ::kill(process, SIGCONT);
    }
  };
  run_checked({.arguments = {"cp", "--archive", "--no-target-directory", disk(), copy}});
}

}  // namespace seawall::lab::world
