// Set-up and operator errors are exceptions. Hostile packets and failed peers are ordinary values.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <string_view>
#include <system_error>

namespace seawall {

/// Something that we tried failed. The message says what, and the remedy if there is one.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

/// The user's input is wrong, and nothing was changed. Commands exit with 2, and the API answers 400.
class InputError : public Error {
 public:
  using Error::Error;
};

/// Returns a system call's result, or throws "cannot ATTEMPT: REASON" if it is negative.
template <class Result>
Result check_errno(Result result, std::string_view attempt) {
  if (result < 0) throw Error("cannot {}: {}", attempt, std::generic_category().message(errno));
  return result;
}

}  // namespace seawall
