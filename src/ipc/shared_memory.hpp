// Memory that a supervisor shares with its shards.
#pragma once

#include <cstdint>
#include <span>

#include "base/unique_fd.hpp"

namespace seawall::ipc {

class SharedMemory {
 public:
  /// What the shards may do.
  enum class Access : std::uint8_t { read, write };

  /// New, writable and all zeros. A page costs nothing until it is touched.
  explicit SharedMemory(size_t bytes, Access access = Access::read);
  /// A view of another process's fd(). The kernel refuses more access than its maker gave.
  explicit SharedMemory(UniqueFd file, Access access = Access::read);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  [[nodiscard]] std::span<std::uint8_t> bytes() const { return bytes_; }
  [[nodiscard]] int fd() const { return file_.get(); }

 private:
  void map(size_t bytes, int protection);

  UniqueFd file_;
  std::span<std::uint8_t> bytes_;
};

}  // namespace seawall::ipc
