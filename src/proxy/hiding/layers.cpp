#include "proxy/hiding/layers.hpp"

#include "proxy/hiding/spelling.hpp"

namespace seawall::proxy {
namespace {

constexpr int kMaxDepth = 8;

struct Walk {
  absl::FunctionRef<void(const Layer&)> visit;
  size_t bytes_left = 0;

  bool enter(std::string_view text, const Layer* outer, const LayerOptions& options, int depth) {
    const auto descend = [&](const Layer& layer) {
      if (depth == kMaxDepth || layer.text.size() > bytes_left) return false;
      bytes_left -= layer.text.size();
      visit(layer);
      return enter(layer.text, &layer, {.with_ipv6 = options.with_ipv6}, depth + 1);
    };
    const auto in_wide = [&](const WideText& wide) { return descend({wide.narrow, outer, &wide}); };
    const auto in_base64 = [&](const Base64Text& word) {
      return descend({word.decoded, outer, nullptr, &word});
    };
    const bool is_narrowed = outer != nullptr && outer->wide != nullptr;
    return (is_narrowed ||
            std::ranges::all_of(read_wide(text, options.offset, options.in_any_place), in_wide)) &&
           std::ranges::all_of(read_base64(text, options.with_ipv6), in_base64);
  }
};

// Many plain words end in what could be an address's first character, so that one does not wait.
size_t undecided(std::string_view text, bool with_ipv6, bool is_midway, int depth) {
  if (depth == kMaxDepth) return 0;
  size_t first = text.size();
  const auto descend = [&](const Layer& layer) {
    const size_t run = final_run_length(layer.text, [&](char c) { return in_address(c, with_ipv6); });
    const size_t count = std::max(run > 1 ? run : 0, undecided(layer.text, with_ipv6, is_midway, depth + 1));
    if (count > 0) first = std::min(first, layer.first_place_of(layer.text.size() - count));
  };
  for (const WideText& wide : read_wide(text, 0, true)) descend({.text = wide.narrow, .wide = &wide});
  for (const Base64Text& word : read_last_base64(text, is_midway))
    descend({.text = word.decoded, .base64 = &word});
  return text.size() - first;
}

}  // namespace

size_t Layer::first_place_of(size_t byte) const {
  const size_t place = wide != nullptr ? wide->first + byte * wide->width : base64->first_letter_of(byte);
  return outer != nullptr ? outer->first_place_of(place) : place;
}

size_t Layer::last_place_of(size_t byte) const {
  const size_t place = wide != nullptr ? wide->first + byte * wide->width : base64->last_letter_of(byte);
  return outer != nullptr ? outer->last_place_of(place) : place;
}

bool visit_layers(std::string_view text, const LayerOptions& options,
                  absl::FunctionRef<void(const Layer&)> visit) {
  // A word's four readings have three times its size, so base64 within base64 without end yields 12 times.
  constexpr size_t kMaxYield = 32;
  return Walk{visit, kMaxYield * text.size()}.enter(text, nullptr, options, 0);
}

size_t undecided_in_layers(std::string_view text, bool with_ipv6, bool is_midway) {
  return undecided(text, with_ipv6, is_midway, 0);
}

}  // namespace seawall::proxy
