// Undoes base64 and UTF-16 within a text, and within what they yield, so that one search serves them all.
#pragma once

#include <absl/functional/function_ref.h>

#include "proxy/hiding/base64.hpp"
#include "proxy/hiding/wide_text.hpp"

namespace seawall::proxy {

/// What a part of the text, or of another layer, decodes to. One of `wide` and `base64` is set.
struct Layer {
  std::string_view text;
  const Layer* outer = nullptr;
  const WideText* wide = nullptr;
  const Base64Text* base64 = nullptr;

  /// Where the outermost text begins and ends spelling that byte of `text`.
  [[nodiscard]] size_t first_place_of(size_t byte) const;
  [[nodiscard]] size_t last_place_of(size_t byte) const;
};

struct LayerOptions {
  bool with_ipv6 = false;
  std::uint64_t offset = 0;  ///< These two are for read_wide().
  bool in_any_place = true;
};

/// Visits each layer in which there may be an address. False if they nest too deep, or yield many times more
/// than any encoder's output would.
bool visit_layers(std::string_view text, const LayerOptions& options,
                  absl::FunctionRef<void(const Layer&)> visit);

/// How many bytes at the end of a short `text` may be the start of an address in a layer. `is_midway` if its
/// own start is missing.
size_t undecided_in_layers(std::string_view text, bool with_ipv6, bool is_midway);

}  // namespace seawall::proxy
