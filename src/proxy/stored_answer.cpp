#include "proxy/stored_answer.hpp"

#include <absl/strings/ascii.h>

#include "base/error.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

constexpr std::uint32_t kFormatVersion = 1;

std::string encode_stored(const Answer& answer, std::string_view method,
                          std::optional<std::string> tail_digest) {
  wire::StoredAnswer stored;
  stored.set_version(kFormatVersion);
  if (tail_digest) stored.set_tail_digest(std::move(*tail_digest));
  write_answer(*stored.mutable_message(), answer, method);
  return stored.SerializeAsString();
}

std::optional<StoredAnswer> decode_stored(const std::string& bytes, std::string_view method) {
  wire::StoredAnswer stored;
  if (!stored.ParseFromString(bytes) || stored.version() != kFormatVersion) return std::nullopt;
  Parser parser = Parser::for_answer(method);
  parser.feed(stored.message());
  if (!parser.done()) return std::nullopt;
  return StoredAnswer{{std::move(parser.head()), std::move(parser.body())},
                      stored.has_tail_digest() ? std::optional(stored.tail_digest()) : std::nullopt};
}

std::string encode_resolution(int status, const std::string& content_type, std::string body) {
  if (status < 200 || status > 599) throw InputError("the status must be from 200 to 599, not {}", status);
  if (content_type.size() > 200 || !std::ranges::all_of(content_type, absl::ascii_isprint)) {
    throw InputError("the content type must be one short line of ASCII text");
  }
  return encode_stored(make_answer(status, content_type, std::move(body)), "POST", std::nullopt);
}

}  // namespace seawall::proxy
