#include "proxy/keys/stored_answer.hpp"

#include <absl/strings/ascii.h>

#include "base/error.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/http/request_id.hpp"
#include "proxy/keys/redirect.hpp"
#include "proxy/request/outcome.hpp"

namespace seawall::proxy {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
/// Only the answer to HEAD is framed differently, and that is never stored.
constexpr std::string_view kAnyMethod = "POST";

}  // namespace

std::optional<std::string> encode_stored(const Answer* answer, const std::optional<TailDigest>& tail,
                                         const Head* request, std::span<const IpAddress> hidden) {
  wire::StoredAnswer stored;
  stored.set_version(kFormatVersion);
  if (tail) {
    stored.set_tail_digest(tail->digest);
    stored.set_tail_covered_bytes(tail->covered_bytes);
    if (tail->whole_bytes) stored.set_tail_whole_bytes(*tail->whole_bytes);
  }
  if (answer != nullptr && answer->body.size() <= ledger::kMaxStoredBodyBytes)
    write_answer(*stored.mutable_message(), *answer, kAnyMethod);
  if (answer != nullptr && request != nullptr) {
    if (auto onward = onward_of(*request, answer->head)) *stored.mutable_onward() = std::move(*onward);
  }
  if (const std::string* id = request != nullptr ? request->find(kRequestIdField) : nullptr)
    stored.set_request_id(*id);
  for (const IpAddress& address : hidden) stored.add_hidden_addresses(std::string(as_text(address.bytes())));
  if (stored.ByteSizeLong() > ledger::kMaxAnswerBytes) stored.clear_message();
  if (stored.message().empty() && !tail) return std::nullopt;
  if (!hidden.empty()) stored.mutable_unmasked_message()->swap(*stored.mutable_message());
  return stored.SerializeAsString();
}

// Protobuf merges messages that are joined, so the answer is not parsed again.
void mark_as_followers(std::string& bytes) {
  wire::StoredAnswer mark;
  mark.set_is_to_a_follower(true);
  mark.AppendToString(&bytes);
}

StoredAnswer decode_stored(const std::string& bytes) {
  wire::StoredAnswer stored;
  StoredAnswer decoded;
  if (!stored.ParseFromString(bytes) || stored.version() != kFormatVersion) return decoded;
  if (stored.has_tail_covered_bytes()) {
    decoded.tail = {stored.tail_digest(), stored.tail_covered_bytes(),
                    stored.has_tail_whole_bytes() ? std::optional(stored.tail_whole_bytes()) : std::nullopt};
  }
  Parser parser = Parser::for_answer(kAnyMethod, Parser::From::gateway);
  for (const std::string& address : stored.hidden_addresses())
    decoded.hidden.push_back(IpAddress::from_bytes(as_bytes(address)));
  const std::string& message = decoded.hidden.empty() ? stored.message() : stored.unmasked_message();
  if (!message.empty()) parser.feed(message);
  if (!parser.done()) return decoded;
  decoded.answer = parser.take_message();
  decoded.answer->head.remove("Transfer-Encoding");
  return decoded;
}

std::string encode_resolution(int status, const std::string& content_type, std::string body) {
  if (status < 200 || status > 599) throw InputError("the status must be from 200 to 599, not {}", status);
  if (content_type.size() > 200 || !std::ranges::all_of(content_type, absl::ascii_isprint)) {
    throw InputError("the content type must be one short line of ASCII text");
  }
  const Answer answer = make_answer(status, content_type, std::move(body));
  auto stored = encode_stored(&answer, std::nullopt);
  if (!stored) throw InputError("an answer may have {} bytes at most", ledger::kMaxStoredBodyBytes);
  return std::move(*stored);
}

std::optional<int> stored_status(const std::string& bytes) {
  const StoredAnswer stored = decode_stored(bytes);
  return stored.answer ? std::optional(Outcome::of(*stored.answer).status) : std::nullopt;
}

bool was_withheld(const std::string& bytes) {
  return !decode_stored(bytes).hidden.empty();
}

std::string stored_request_id(const std::string& bytes) {
  wire::StoredAnswer stored;
  return stored.ParseFromString(bytes) ? stored.request_id() : "";
}

// A Location that only mends a slash tells a client nothing that it has not sent. The rest of the answer may.
ledger::Redirect read_redirect(const std::string& bytes, const ledger::Destination& destination) {
  wire::StoredAnswer stored;
  const auto [answer, tail, hidden] = decode_stored(bytes);
  if (!answer || !stored.ParseFromString(bytes) || !stored.has_onward())
    return {.may_be_retry = destination.may_be_retry, .is_to_a_follower = stored.is_to_a_follower()};
  ledger::Redirect redirect = weigh_follower(stored.onward(), destination);
  if (stored.onward().only_mends_slash() && hidden.empty()) {
    const std::string& location = *answer->head.find("Location");
    Answer bare = make_answer(answer->head.status, "text/plain", {});
    bare.head.set("Location", location.substr(0, location.find('#')));
    redirect.for_anyone = encode_stored(&bare, tail).value_or("");
  }
  return redirect;
}

}  // namespace seawall::proxy
