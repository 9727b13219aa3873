// An answer in the form in which the ledger keeps it.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/address.hpp"
#include "ledger/request.hpp"
#include "proxy/http/message.hpp"
#include "proxy/keys/digests.hpp"

namespace seawall::proxy {

struct StoredAnswer {
  std::optional<Answer> answer;    ///< Nothing if it was too long to keep.
  std::optional<TailDigest> tail;  ///< Of the request. Nothing if it had none, or it is not known.
  std::vector<IpAddress> hidden;   ///< What may still be in an answer that was withheld.
};

/// Leaves out an answer that is too long for the ledger. Nothing if there is then nothing to store.
/// A redirect can be followed only if its request is given. `hidden` is for an answer that is not masked.
std::optional<std::string> encode_stored(const Answer* answer, const std::optional<TailDigest>& tail,
                                         const Head* request = nullptr,
                                         std::span<const IpAddress> hidden = {});
/// Notes in a stored answer that its request followed a redirect.
void mark_as_followers(std::string& bytes);
/// Empty if it is of a format that this release cannot read.
StoredAnswer decode_stored(const std::string& bytes);

/// For an answer that an operator supplies. Throws InputError.
std::string encode_resolution(int status, const std::string& content_type, std::string body);
/// Nothing if no answer was kept.
std::optional<int> stored_status(const std::string& bytes);
/// Empty if an operator or an earlier release stored it.
std::string stored_request_id(const std::string& bytes);
bool was_withheld(const std::string& bytes);
ledger::Redirect read_redirect(const std::string& bytes, const ledger::Destination& destination);

}  // namespace seawall::proxy
