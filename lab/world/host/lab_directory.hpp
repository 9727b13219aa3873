// All that a lab keeps outside its namespaces: one directory, for the nodes' disks and the control socket. A
// lock, which the kernel drops when its holder dies, tells a running lab's directory from a dead one's.
#pragma once

#include <optional>
#include <string>

#include "base/files.hpp"
#include "base/unique_fd.hpp"

namespace seawall::lab::world {

class LabDirectory {
 public:
  /// Claims the name, and clears away what dead labs left. Throws InputError if a lab of that name runs.
  explicit LabDirectory(const std::string& name);
  LabDirectory(const LabDirectory&) = delete;
  LabDirectory& operator=(const LabDirectory&) = delete;
  ~LabDirectory();

  [[nodiscard]] const Path& path() const { return path_; }

  /// Below $SEAWALL_LAB_HOME, or else /var/lib/seawall-lab. Throws InputError for a name that is not a word.
  static Path path_of(const std::string& name);
  /// The process that supervises the lab of this name, if one runs.
  static std::optional<pid_t> supervisor_of(const std::string& name);
  static void remove_dead_labs();

 private:
  Path path_;
  UniqueFd lock_;
};

}  // namespace seawall::lab::world
