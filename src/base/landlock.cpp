#include "base/landlock.hpp"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "base/error.hpp"
#include "base/unique_fd.hpp"

namespace seawall {

// Landlock can only allow, so this allows all that is not on the way to the folder.
bool forbid_reading(const Path& folder) {
  const landlock_ruleset_attr handled{.handled_access_fs = LANDLOCK_ACCESS_FS_READ_FILE};
  const UniqueFd rules(static_cast<int>(::syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0)));
  if (!rules) return false;
  for (Path step = canonical(folder); step.has_relative_path(); step = step.parent_path()) {
    std::error_code unlistable;
    for (const auto& sibling : std::filesystem::directory_iterator(step.parent_path(), unlistable)) {
      if (sibling.path() == step) continue;
      const UniqueFd file(::open(sibling.path().c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
      const landlock_path_beneath_attr rule{LANDLOCK_ACCESS_FS_READ_FILE, file.get()};
      ::syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule,
                0);  // it may have gone
    }
  }
  check_errno(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up new privileges");
  check_errno(::syscall(SYS_landlock_restrict_self, rules.get(), 0), "give up reading " + folder.string());
  return true;
}

}  // namespace seawall
