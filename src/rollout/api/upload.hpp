// A backup that no single call can carry comes in parts. The leader holds those of one restore.
#pragma once

#include <string>

#include "base/error.hpp"
#include "rules/backup.hpp"

namespace seawall::rollout::api {

class Upload {
 public:
  /// The first part takes the place of any other restore's. A part may be sent again.
  void add(const std::string& name, size_t offset, std::string_view part) {
    if (offset == 0) name_ = name;
    if (name != name_ || offset > bytes_.size())
      throw InputError("the leader lacks the earlier parts of this backup; restore it again");
    if (offset + part.size() > rules::kMaxBackupBytes)
      throw InputError("a backup may have at most {} MiB", rules::kMaxBackupBytes >> 20);
    bytes_.resize(offset);
    bytes_ += part;
  }

  std::string take() { return std::exchange(bytes_, {}); }

 private:
  std::string name_;
  std::string bytes_;
};

}  // namespace seawall::rollout::api
