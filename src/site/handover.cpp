#include "site/handover.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "announce/channel.hpp"
#include "base/error.hpp"

namespace seawall::announce {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Announcement, announced, prepends, leaving)
}

namespace seawall::site {
namespace {

/// Holds JSON. The name carries the format version.
constexpr const char* kVariable = "SEAWALL_HANDOVER_1";

using nlohmann::json;

Path path_of(const UniqueFd& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

/// They can be too long for the environment.
UniqueFd write_filters(const announce::FiltersByNeighbour& filters) {
  json all = json::object();
  for (const auto& [neighbour, filter] : filters) {
    json& one = all[neighbour] = {{"drop_junk", filter.drop_junk}, {"known_clients", json::array()}};
    for (const Prefix& client : filter.known_clients) one["known_clients"].push_back(client.to_string());
    if (filter.rest_bps) one["rest_bps"] = *filter.rest_bps;
  }
  UniqueFd file(check_errno(::memfd_create("filters", MFD_CLOEXEC), "make a file in memory"));
  std::ofstream(path_of(file)) << all;
  return file;
}

announce::FiltersByNeighbour read_filters(const UniqueFd& file) {
  const json all = json::parse(read_file(path_of(file)));
  announce::FiltersByNeighbour filters;
  for (const auto& [neighbour, one] : all.items()) {
    announce::UpstreamFilter& filter = filters[neighbour] = {.drop_junk = one.at("drop_junk")};
    for (const json& client : one.at("known_clients"))
      filter.known_clients.push_back(Prefix::parse(client.get<std::string>()).value());
    if (one.contains("rest_bps")) filter.rest_bps = one.at("rest_bps").get<double>();
  }
  return filters;
}

json write_farewells(const announce::Farewells& farewells) {
  json all = json::object();
  for (const auto& [neighbour, heard] : farewells.heard()) {
    json& one = all[neighbour] = heard.announcement;
    if (heard.leaving_until) one["leaving_until_ns"] = heard.leaving_until->time_since_epoch() / 1ns;
  }
  return all;
}

announce::Farewells read_farewells(const json& all) {
  announce::Farewells::HeardByNeighbour heard;
  for (const auto& [neighbour, one] : all.items()) {
    one.get_to(heard[neighbour].announcement);
    if (one.contains("leaving_until_ns"))
      heard[neighbour].leaving_until = Instant(one.at("leaving_until_ns").get<std::int64_t>() * 1ns);
  }
  return announce::Farewells(std::move(heard));
}

}  // namespace

StandbyProcess::StandbyProcess(const Path& program, const node::Directories& directories) {
  auto [process, channel] = announce::start_with_channel(
      {.arguments = {program, "understudy", "--config", directories.config, "--state", directories.state,
                     "--runtime", directories.runtime}});
  pid_ = process.pid();
  process.detach();
  channel_ = std::move(channel);
}

StandbyProcess::~StandbyProcess() {
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

bool StandbyProcess::is_running() const {
  siginfo_t end{};
  return ::waitid(P_PID, pid_, &end, WEXITED | WNOHANG | WNOWAIT) == 0 && end.si_pid == 0;
}

Legacy take_legacy() {
  const char* text = std::getenv(kVariable);
  if (text == nullptr) return {};
  const auto left = json::parse(text);
  ::unsetenv(kVariable);
  const auto inherit = [](int fd) {
    ::fcntl(fd, F_SETFD, FD_CLOEXEC);
    return UniqueFd(fd);
  };
  Legacy legacy{{inherit(left.at("keeper")), left.at("wanted").get<announce::Announcements>()}};
  if (left.contains("filters")) legacy.announcer.filters = read_filters(inherit(left.at("filters")));
  if (left.contains("heard")) legacy.announcer.farewells = read_farewells(left.at("heard"));
  if (const auto found = left.find("understudy"); found != left.end())
    legacy.standby =
        std::make_unique<StandbyProcess>(found->at("pid").get<pid_t>(), inherit(found->at("channel")));
  return legacy;
}

void become_successor(const Path& program, const Legacy& legacy) {
  std::vector<int> kept{legacy.announcer.keeper.get()};
  json left = {{"keeper", kept.back()}, {"wanted", legacy.announcer.wanted}};
  const UniqueFd filters = write_filters(legacy.announcer.filters);
  left["filters"] = kept.emplace_back(filters.get());
  left["heard"] = write_farewells(legacy.announcer.farewells);
  if (legacy.standby)
    left["understudy"] = {{"pid", legacy.standby->pid()},
                          {"channel", kept.emplace_back(legacy.standby->channel())}};
  ::setenv(kVariable, left.dump().c_str(), 1);
  replace_process(program, kept);
}

}  // namespace seawall::site
