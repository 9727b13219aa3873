#include "site/handover.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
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
  const auto left = nlohmann::json::parse(text);
  ::unsetenv(kVariable);
  const auto inherit = [](int fd) {
    ::fcntl(fd, F_SETFD, FD_CLOEXEC);
    return UniqueFd(fd);
  };
  Legacy legacy{{inherit(left.at("keeper")), left.at("wanted").get<announce::Announcements>()}};
  if (const auto found = left.find("understudy"); found != left.end())
    legacy.standby =
        std::make_unique<StandbyProcess>(found->at("pid").get<pid_t>(), inherit(found->at("channel")));
  return legacy;
}

void become_successor(const Path& program, const Legacy& legacy) {
  std::vector<int> kept{legacy.announcer.keeper.get()};
  nlohmann::json left = {{"keeper", kept.back()}, {"wanted", legacy.announcer.wanted}};
  if (legacy.standby)
    left["understudy"] = {{"pid", legacy.standby->pid()},
                          {"channel", kept.emplace_back(legacy.standby->channel())}};
  ::setenv(kVariable, left.dump().c_str(), 1);
  replace_process(program, kept);
}

}  // namespace seawall::site
