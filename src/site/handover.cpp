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

UnderstudyProcess::UnderstudyProcess(const Path& program, const node::Directories& directories) {
  auto [process, channel] = announce::start_with_channel(
      {.arguments = {program, "understudy", "--config", directories.config, "--state", directories.state,
                     "--runtime", directories.runtime}});
  pid_ = process.pid();
  process.detach();
  channel_ = std::move(channel);
}

UnderstudyProcess::~UnderstudyProcess() {
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

void hold_signals(bool held) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM, SIGUSR2}) sigaddset(&signals, number);
  ::pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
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
    legacy.understudy =
        std::make_unique<UnderstudyProcess>(found->at("pid").get<pid_t>(), inherit(found->at("channel")));
  return legacy;
}

void become_successor(const Path& program, const Legacy& legacy) {
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  const auto bequeath = [](int fd) {
    ::fcntl(fd, F_SETFD, 0);
    return fd;
  };
  nlohmann::json left = {{"keeper", bequeath(legacy.announcer.keeper.get())},
                         {"wanted", legacy.announcer.wanted}};
  if (legacy.understudy)
    left["understudy"] = {{"pid", legacy.understudy->pid()},
                          {"channel", bequeath(legacy.understudy->channel())}};
  ::setenv(kVariable, left.dump().c_str(), 1);

  std::string command_line = read_file("/proc/self/cmdline");
  std::vector<char*> arguments;
  for (size_t at = 0; at < command_line.size(); at = command_line.find('\0', at) + 1) {
    arguments.push_back(&command_line[at]);
  }
  arguments.push_back(nullptr);
  ::execv(program.c_str(), arguments.data());
  throw Error("cannot run {}: {}", program.string(), std::generic_category().message(errno));
}

}  // namespace seawall::site
