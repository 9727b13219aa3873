// What Content-Encoding and Accept-Encoding say, and the fields that go stale when a body changes.
#pragma once

#include <memory>
#include <vector>

#include "proxy/coding/decoder.hpp"
#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// In the order in which they were applied, without "identity" and other names that stand for no change.
std::vector<std::string_view> codings_of(const Head& answer);
/// For those of its codings that are known here. Null if there are none, or more than three.
std::unique_ptr<Decoder> decoder_for(const Head& answer);
/// A request without Accept-Encoding is taken to read no coding, as is true of most clients that send none.
bool accepts_coding(const Head& request, std::string_view coding);

/// Removes digests of the body, and makes its ETag weak.
void forget_exact_body(std::vector<Field>& fields);
/// One whose window takes megabytes.
bool accepts_large_coding(const Head& request);
void withdraw_large_codings(Head& request);

}  // namespace seawall::proxy
