// What an operator may see of a key and do to it, whether it is named by its text or by its id.
#pragma once

#include "ledger/gateway_end.hpp"
#include "ledger/ledger.hpp"

namespace seawall::ledger {

constexpr std::string_view kNoMajority = "the ledger has no majority for this key";

/// What an operator has found out from the application's own records.
struct Resolution {
  State state = State::released;
  std::string answer;
  std::set<std::string> stopped;  ///< Gateways that are out of reach, and certain to send nothing more.
};

/// By the fields outcome, answer and stopped. Throws InputError.
Resolution read_resolution(const http::Json& fields, const EncodeAnswer& encode_answer);

/// An operator's view of one key in one scope, as the voters knew it a moment ago.
class KeyView {
 public:
  KeyView(GatewayEnd& gateway, const ReadStatus& read_status, const Key& key, const Finding& finding,
          const IsWithheld& is_withheld = {});
  [[nodiscard]] bool is_unused() const { return leading_ == nullptr && finding_.majority_heard; }
  [[nodiscard]] const Key& named_key() const { return named_key_; }
  [[nodiscard]] const Attempts& attempts() const { return finding_.rivals; }
  /// Empty if none holds the key.
  [[nodiscard]] std::string request() const;
  /// Changes with every attempt that takes the key.
  [[nodiscard]] std::uint64_t digest() const;
  [[nodiscard]] http::Response describe(const ReadRequestId& read_request_id = {}) const;
  /// Whether the key is already as the resolution would leave it.
  [[nodiscard]] bool shows(const Resolution& resolution) const;
  /// Why this resolution must not be applied, if so.
  [[nodiscard]] std::optional<http::Response> objection(const Resolution& resolution) const;

 private:
  [[nodiscard]] bool is_answered() const { return leading_ != nullptr && leading_->state >= State::done; }
  [[nodiscard]] bool has_answer() const { return is_answered() && leading_->state > State::done; }

  GatewayEnd& gateway_;
  Key named_key_;
  const Finding& finding_;
  const Attempt* leading_;
  std::optional<std::string> answer_;
  std::optional<int> status_;
  bool is_kept_ = true;
  bool is_withheld_ = false;
};

}  // namespace seawall::ledger
