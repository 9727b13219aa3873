// An answer in the form in which the ledger keeps it.
#pragma once

#include <optional>
#include <string>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

struct StoredAnswer {
  Answer answer;
  /// Of the part of a long request body that the claim does not cover. Nothing if any body is to match.
  std::optional<std::string> tail_digest;
};

std::string encode_stored(const Answer& answer, std::string_view method,
                          std::optional<std::string> tail_digest);
/// Nothing if it is of a format that this release cannot read.
std::optional<StoredAnswer> decode_stored(const std::string& bytes, std::string_view method);

/// For an answer that an operator supplies. Throws InputError.
std::string encode_resolution(int status, const std::string& content_type, std::string body);

}  // namespace seawall::proxy
