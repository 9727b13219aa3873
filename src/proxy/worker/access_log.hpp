// One JSON line for each request. It holds no body, no field and no query, so no credential or card number.
#pragma once

#include <string>
#include <string_view>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/time.hpp"
#include "base/unique_fd.hpp"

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

  /// Opens the file afresh, so that a reload follows a rotation. An empty path turns the log off. Throws.
  void open(const Path& path);
  [[nodiscard]] bool is_on() const { return static_cast<bool>(file_); }

  void add(const Entry& entry);
  /// Appends whole lines in one write, so that workers can share the file. A full disk loses them.
  void flush();

 private:
  UniqueFd file_;
  std::string lines_;
};

}  // namespace seawall::proxy
