#include "site/handover.hpp"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"

namespace seawall::announce {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Announcement, announced, prepends, leaving)
}

namespace seawall::site {
namespace {

/// Holds JSON. The name carries the format version.
constexpr const char* kVariable = "SEAWALL_HANDOVER_1";

}  // namespace

announce::Announcer::Legacy take_legacy() {
  const char* text = std::getenv(kVariable);
  if (text == nullptr) return {};
  const auto left = nlohmann::json::parse(text);
  ::unsetenv(kVariable);
  return {UniqueFd(left.at("keeper").get<int>()), left.at("wanted").get<announce::Announcements>()};
}

void become_successor(const Path& program, const announce::Announcer::Legacy& legacy) {
  const nlohmann::json left = {{"keeper", legacy.keeper.get()}, {"wanted", legacy.wanted}};
  ::setenv(kVariable, left.dump().c_str(), 1);
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  ::fcntl(legacy.keeper.get(), F_SETFD, 0);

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
