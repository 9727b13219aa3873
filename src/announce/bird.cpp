#include "announce/bird.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <thread>

#include "announce/bird_config.hpp"
#include "announce/interfaces.hpp"
#include "base/error.hpp"

namespace seawall::announce {
namespace {

constexpr const char* kConfigFile = "bird.conf";
constexpr Duration kRetryPause = 2s;
constexpr timeval kReplyTimeout = {.tv_sec = 2};
constexpr sockaddr_un kControlSocket = {.sun_family = AF_UNIX, .sun_path = "bird.ctl"};

/// Without it, BIRD takes the BFD ports on every address, from any other daemon of the host.
constexpr std::string_view kStrictBfd = "protocol bfd { strict bind; }\n";
/// A session takes the lower of two hold times. With one of 0, a neighbour would keep a dead site's route.
constexpr std::string_view kLeastHoldTime = "min hold time 3;";

// Not write_file(): a withdrawal must not wait for a disk.
void write_at_once(const char* file, std::string_view text) {
  if (!(std::ofstream(file) << text << std::flush)) throw Error("cannot write {}", file);
}

/// Older versions of BIRD refuse some options.
bool accepts(std::string_view protocol) {
  constexpr const char* kTrialFile = "trial.conf";
  write_at_once(kTrialFile, fmt::format("router id 1;\n{}", protocol));
  return run({.arguments = {"bird", "-p", "-c", kTrialFile}}).exit_code == 0;
}

bool knows_strict_bfd() {
  static const bool knows = accepts(kStrictBfd);
  return knows;
}

bool knows_least_hold_time() {
  static const bool knows = accepts(fmt::format(
      "protocol bgp {{ local as 1; neighbor 192.0.2.1 as 2; ipv4 {{ import none; export none; }}; {} }}\n",
      kLeastHoldTime));
  return knows;
}

// The keeper adds these options, and not the daemon, since a change of one ends the sessions of a running
// BIRD.
void write_config(std::string config) {
  if (const size_t at = config.find(kBfdProtocol); at != std::string::npos && knows_strict_bfd())
    config.replace(at, kBfdProtocol.size(), kStrictBfd);
  if (knows_least_hold_time())
    absl::StrReplaceAll({{"\n  hold time ", fmt::format("\n  {}\n  hold time ", kLeastHoldTime)}}, &config);
  write_at_once(kConfigFile, config);
}

Process start(const std::string& config) {
  write_config(config);
  // It dies with the keeper even if it is frozen, and must not hold the keeper's channel open.
  const UniqueFd nothing(check_errno(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
  return Process({.arguments = {"bird", "-f", "-c", kConfigFile, "-s", kControlSocket.sun_path},
                  .parent_death_signal = SIGKILL,
                  .before_exec = [&] { ::dup2(nothing.get(), STDIN_FILENO); }});
}

// Each line of a reply opens with a code and a dash, or a space. The last has a code and a space.
std::optional<std::string_view> final_line(std::string_view reply) {
  if (!reply.ends_with('\n')) return std::nullopt;
  reply.remove_suffix(1);
  const std::string_view line = reply.substr(reply.rfind('\n') + 1);
  if (line.size() < 5 || !absl::ascii_isdigit(line[0]) || line[4] != ' ') return std::nullopt;
  return line;
}

/// From a line such as "Routes: 0 imported, 5 exported, 0 preferred".
std::uint32_t exported_routes(absl::string_view line) {
  const absl::string_view before = line.substr(0, line.find(" exported"));
  std::uint32_t count = 0;
  return absl::SimpleAtoi(before.substr(before.rfind(' ') + 1), &count) ? count : 0;
}

/// What BIRD says of one channel of a session.
struct Channel {
  std::string name;
  bool is_up = false;
  /// Without one, BIRD counts the routes as exported, and sends a withdrawal for each.
  bool has_next_hop = true;
  std::uint32_t exported = 0;
};

std::string_view obstacle_to(const Channel& channel) {
  if (!channel.is_up)
    return channel.name == "ipv4" ? "the neighbour takes no IPv4" : "the neighbour takes no IPv6";
  if (channel.name == "ipv6") return "with no IPv6 next hop: give the interface an IPv6 address";
  return "with no IPv4 next hop: give the interface an IPv4 address, or have the neighbour enable extended "
         "next hops";
}

/// BIRD chooses a channel's next hop when the session starts, and keeps it whatever becomes of the address.
void check_next_hop(absl::string_view chosen, const std::string& source, const Interfaces& host,
                    Channel& channel, wire::Report::Protocol& session) {
  const std::vector<std::string> hops = absl::StrSplit(chosen, ' ', absl::SkipEmpty());
  const auto first = std::ranges::find_if(hops, [](const std::string& hop) { return hop != "::"; });
  if (first != hops.end() && (*first == source || host.has(*first))) return;
  const auto other = host.beside(source, channel.name == "ipv4" ? kIpv4 : kIpv6);
  channel.has_next_hop = other.has_value();
  if (other) session.add_next_hops(other->to_string());
}

void sum_up(const std::vector<Channel>& channels, wire::Report::Protocol& session) {
  if (!session.established()) return;
  std::vector<std::string> obstacles;
  bool carries_any = false;
  for (const Channel& channel : channels) {
    if (channel.name.starts_with("flow")) {
      session.set_flow_rules(session.flow_rules() + channel.exported);
    } else if (channel.is_up && channel.has_next_hop) {
      carries_any = true;
      if (channel.exported > 0) session.set_exporting(true);
    } else {
      session.set_lacking(session.lacking() | (channel.name == "ipv4" ? kIpv4 : kIpv6));
      obstacles.emplace_back(obstacle_to(channel));
    }
  }
  if (obstacles.empty()) return;
  session.set_established(carries_any);
  session.set_detail("Connected, but " + absl::StrJoin(obstacles, ", and "));
}

}  // namespace

wire::Report parse_protocols(std::string_view reply, std::string_view interfaces) {
  constexpr size_t kDetailColumn = 5;  // after name, protocol, table, state and time
  wire::Report report;
  std::vector<std::vector<Channel>> channels;  // by session
  const Interfaces host(interfaces);
  bool in_session = false;
  std::string source;
  for (const auto line : absl::StrSplit(std::string(reply), '\n')) {
    // Only a line's start tells its field, since some hold a neighbour's own words.
    absl::string_view field = absl::StripAsciiWhitespace(line);
    if (absl::StartsWith(line, "1002-")) {
      const std::vector<std::string> words = absl::StrSplit(line.substr(5), ' ', absl::SkipEmpty());
      in_session = words.size() >= kDetailColumn && words[1] == "BGP";
      if (!in_session) continue;
      wire::Report::Protocol& session = *report.add_protocols();
      session.set_name(words[0]);
      session.set_detail(absl::StrJoin(words.begin() + kDetailColumn, words.end(), " "));
      session.set_established(session.detail().starts_with("Established"));
      channels.emplace_back();
    } else if (in_session && absl::ConsumePrefix(&field, "Source address:")) {
      source = std::string(absl::StripAsciiWhitespace(field));
    } else if (in_session && absl::ConsumePrefix(&field, "Channel ")) {
      channels.back().push_back({std::string(field)});
    } else if (in_session && !channels.back().empty()) {
      Channel& channel = channels.back().back();
      if (absl::StartsWith(field, "State: ")) channel.is_up = absl::EndsWith(line, " UP");
      if (absl::StartsWith(field, "Routes: ")) channel.exported = exported_routes(line);
      if (absl::ConsumePrefix(&field, "BGP Next hop:"))
        check_next_hop(field, source, host, channel, *report.mutable_protocols()->rbegin());
    }
  }
  for (int i = 0; i < report.protocols_size(); ++i) sum_up(channels[i], *report.mutable_protocols(i));
  return report;
}

bool neighbours_have_all() {
  constexpr std::string_view kBgpPort = ":00B3";
  constexpr std::array kNotYetOpen = {"02", "03", "0A"};  // SYN_SENT, SYN_RECV and LISTEN
  for (const char* file : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
    std::ifstream table(file);
    for (std::string row; std::getline(table, row);) {
      std::string slot, local, remote, state, queues;
      std::istringstream(row) >> slot >> local >> remote >> state >> queues;
      const bool is_session = (local.ends_with(kBgpPort) || remote.ends_with(kBgpPort)) &&
                              std::ranges::count(kNotYetOpen, state) == 0;
      if (is_session && !queues.starts_with("00000000:")) return false;
    }
  }
  return true;
}

Bird::Bird(const std::string& config) : config_(config), process_(start(config)) {
  connect();
  read_reply();
}

Bird::~Bird() {
  process_.signal(SIGTERM);
  const Instant limit = Clock::now() + 200ms;
  while (!process_.poll() && Clock::now() < limit) std::this_thread::sleep_for(5ms);
}

void Bird::connect() {
  control_.reset(check_errno(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  ::setsockopt(control_.get(), SOL_SOCKET, SO_RCVTIMEO, &kReplyTimeout, sizeof kReplyTimeout);
  const Instant limit = Clock::now() + 10s;
  while (::connect(control_.get(), reinterpret_cast<const sockaddr*>(&kControlSocket),
                   sizeof kControlSocket) < 0) {
    if (const auto code = process_.poll()) throw Error("BIRD exited with {} as it started", *code);
    if (Clock::now() > limit) throw Error("BIRD did not open its control socket");
    std::this_thread::sleep_for(10ms);
  }
}

void Bird::configure(const std::string& config) {
  // BIRD disables a session whose socket it cannot set up, and tries again only when it rereads its config.
  const bool retry_is_due = has_given_up_ && Clock::now() >= next_retry_;
  if (config == config_ && !retry_is_due) return;
  next_retry_ = Clock::now() + kRetryPause;
  write_config(config);
  ask("configure\n");
  config_ = config;
}

wire::Report Bird::describe() {
  wire::Report report = parse_protocols(ask("show protocols all\n"), ask("show interfaces\n"));
  // While BIRD is still trying, the detail opens with the session's state.
  has_given_up_ = std::ranges::any_of(report.protocols(),
                                      [](const auto& one) { return one.detail().starts_with("Error"); });
  return report;
}

std::string Bird::ask(std::string_view command) {
  check_errno(::send(control_.get(), command.data(), command.size(), MSG_NOSIGNAL), "write to BIRD");
  return read_reply();
}

std::string Bird::read_reply() {
  std::string reply;
  std::array<char, 8192> buffer;
  while (!final_line(reply)) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(control_.get(), buffer.data(), buffer.size()));
    if (check_errno(size, "read from BIRD") == 0) throw Error("BIRD closed its control socket");
    reply.append(buffer.data(), size);
  }
  if (const auto line = *final_line(reply); line[0] >= '8') throw Error("BIRD refused a command: {}", line);
  return reply;
}

}  // namespace seawall::announce
