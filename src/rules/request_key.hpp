#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace seawall::rules {

/// A request rule's identity in the log: its RequestMatch as canonical text. Empty in a rule for packets, of
/// which there can be millions, so it is small and cheap to copy.
class RequestKey {
 public:
  static constexpr size_t kMaxBytes = 1024;

  RequestKey() = default;
  explicit RequestKey(std::string_view text) : text_(std::make_shared<const std::string>(text)) {}

  [[nodiscard]] std::string_view text() const { return text_ ? *text_ : std::string_view(); }
  explicit operator bool() const { return !text().empty(); }
  bool operator==(const RequestKey& other) const { return text() == other.text(); }
  std::strong_ordering operator<=>(const RequestKey& other) const { return text() <=> other.text(); }

 private:
  std::shared_ptr<const std::string> text_;
};

constexpr size_t kMaxRequestRules = 256;

}  // namespace seawall::rules
