// One JSON line for each request. It holds no body, no field and no query, so no credential or card number.
// A thread of its own opens and writes the file, so that no request waits for a disk or a pipe's reader.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/time.hpp"

namespace seawall::proxy {

class AccessLog {
 public:
  struct Entry {
    std::string_view service;
    IpAddress client;
    std::string_view method;
    std::string_view target;
    int status = 0;            ///< 0 if no answer was begun.
    std::string_view outcome;  ///< "answered", "replayed", or the name of a refusal or an ending.
    std::uint64_t sent_bytes = 0;
    Duration took{};
  };

  AccessLog();
  /// Waits until all has been written.
  ~AccessLog();

  /// Throws if no log can be written there. One that exists is not opened, since that may block.
  static void check(const Path& path);

  /// Opens the file afresh, so that a reload follows a rotation. An empty path turns the log off.
  void open(const Path& path);
  [[nodiscard]] bool is_on() const { return is_on_; }

  void add(const Entry& entry);
  /// Appends whole lines in one write, so that workers can share the file. A full disk loses them, and so
  /// does a backlog of 32 MiB.
  void flush();

 private:
  struct Writer;

  std::unique_ptr<Writer> writer_;  // once the log has been on
  bool is_on_ = false;
  bool is_losing_ = false;
  std::string lines_;
};

}  // namespace seawall::proxy
