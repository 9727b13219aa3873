// One JSON line for each request. It holds no body, query or credential.
// A thread of its own opens and writes the file, so that no request waits for a disk or a pipe's reader.
#pragma once

#include <memory>
#include <optional>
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

    // The rest are left out of the line where they are empty.
    std::string_view id;
    std::string_view host;
    std::string_view key;
    std::string account;
    std::string key_account;
    std::string_view traceparent;
    std::string_view site;
    std::optional<Endpoint> application;
    /// From the first byte until: it was read; it had its verdict; it had a connection; its response began.
    std::optional<Duration> read, decided, sent, responded;
  };

  AccessLog();
  /// Waits until all has been written.
  ~AccessLog();

  /// Throws if no log can be written there. One that exists is not opened, since that may block.
  static void check(const Path& path);

  /// As it stands in a line, where no text of a client's can look the same.
  static std::string spell(std::string_view field, std::string_view text);

  /// Opens the file afresh, so that a reload follows a rotation. An empty path turns the log off.
  void open(const Path& path);
  [[nodiscard]] bool is_on() const { return is_on_; }

  void add(const Entry& entry);
  /// Appends whole lines in one write, so that workers can share the file. A full disk loses them, and so
  /// does a backlog of 32 MiB.
  void flush();
  /// How many it has lost since the last call.
  std::uint64_t take_lost_lines();

 private:
  struct Writer;

  std::unique_ptr<Writer> writer_;  // once the log has been on
  bool is_on_ = false;
  bool is_losing_ = false;
  std::string lines_;
};

}  // namespace seawall::proxy
