// A request's fields as its client sent them, which request rules judge after the head has been rewritten.
#pragma once

#include <span>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

class SentFields {
 public:
  /// For a head that has not been rewritten.
  SentFields() = default;
  /// It holds only what `rewritten` has lost, so that must not change while this is in use.
  SentFields(std::vector<Field> sent, const Head& rewritten) : kept_(0) {
    for (Field& field : sent) {
      const Field* next = kept_ < rewritten.fields.size() ? &rewritten.fields[kept_] : nullptr;
      if (next != nullptr && next->name == field.name && next->value == field.value) {
        ++kept_;
      } else {
        removed_.push_back(std::move(field));
      }
    }
  }

  /// Some servers add them to the head. Like a removed field, one can get a request refused but not allowed.
  void add_trailers(std::span<const Field> trailers) {
    removed_.insert(removed_.end(), trailers.begin(), trailers.end());
  }

  [[nodiscard]] std::span<const Field> kept_in(const Head& rewritten) const {
    return std::span(rewritten.fields).first(std::min(kept_, rewritten.fields.size()));
  }
  /// Or changed, or behind one that was changed.
  [[nodiscard]] std::span<const Field> removed() const { return removed_; }

 private:
  size_t kept_ = SIZE_MAX;
  std::vector<Field> removed_;
};

}  // namespace seawall::proxy
