// The number of a gateway's requests that are not known to have been read, kept where its next run finds it.
#pragma once

#include <cstdint>

#include "base/files.hpp"

namespace seawall::admission {

class UnreadFile {
 public:
  explicit UnreadFile(const Path& file);
  UnreadFile(const UnreadFile&) = delete;
  UnreadFile& operator=(const UnreadFile&) = delete;
  ~UnreadFile();

  /// 0 in a new file.
  [[nodiscard]] std::uint32_t get() const { return *count_; }
  /// It costs no system call, and outlives a crash of this process.
  void set(std::uint32_t count) { *count_ = count; }

 private:
  std::uint32_t* count_;
};

}  // namespace seawall::admission
