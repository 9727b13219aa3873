#include "ledger/resolve/key_view.hpp"

#include "ledger/resolve/key_search.hpp"

namespace seawall::ledger {

using http::Json;
using http::Response;

Resolution read_resolution(const Json& fields, const EncodeAnswer& encode_answer) {
  const std::string outcome = fields.at("outcome");
  if (outcome == "not-run" && !fields.contains("answer"))
    return {.stopped = fields.value("stopped", std::set<std::string>())};
  if (outcome != "done") throw InputError(R"(the outcome must be "done", or "not-run" without an answer)");
  if (!fields.contains("answer")) return {State::done};
  const Json& answer = fields["answer"];
  std::optional<std::string> body = bytes_in(answer, "body");
  if (!body) throw InputError("the answer needs a body or body_base64");
  std::string encoded = encode_answer(
      {answer.at("status"), answer.value("content_type", "application/json"), std::move(*body)});
  if (encoded.size() > kMaxAnswerBytes)
    throw InputError("an answer may have {} bytes at most", kMaxAnswerBytes);
  return {State::answered, std::move(encoded)};
}

KeyView::KeyView(GatewayEnd& gateway, const ReadStatus& read_status, const Key& key, const Finding& finding,
                 const IsWithheld& is_withheld)
    : gateway_(gateway), named_key_(key), finding_(finding), leading_(leading_attempt(finding.rivals)) {
  if (leading_ == nullptr || leading_->state != State::answered) return;
  answer_ = gateway.keyring().open(leading_->key, leading_->binding(), finding.answer);
  if (answer_ && read_status) status_ = read_status(*answer_);
  is_kept_ = !read_status || status_.has_value();
  is_withheld_ = answer_ && is_withheld && is_withheld(*answer_);
}

std::string KeyView::request() const {
  return leading_ == nullptr ? "" : Keyring::request_of(leading_->key, leading_->binding());
}

std::uint64_t KeyView::digest() const {
  std::uint64_t sum = 0;
  for (const Attempt& attempt : finding_.rivals) {
    if (attempt.holds_key() && attempt.is_open() == leading_->is_open())
      sum += Random(attempt.owner_run, std::to_string(attempt.number))();
  }
  return sum;
}

Response KeyView::describe(const ReadRequestId& read_request_id) const {
  if (is_answered() && (finding_.majority_heard || !(is_failure(status_) || leading_->is_supplied()))) {
    const bool replays = has_answer() && is_kept_ && Keyring::covers_all_fields(leading_->binding());
    Json state{{"state", replays ? "answered" : "done"}};
    if (status_) state["status"] = *status_;
    if (const std::string id = answer_ && read_request_id ? read_request_id(*answer_) : ""; !id.empty())
      state["request_id"] = id;
    return Response::json(state);
  }
  if (!finding_.majority_heard) return Response::error(503, kNoMajority);
  if (leading_ == nullptr) return Response::json({{"state", "unused"}});
  const auto holder = gateway_.claimant().running_at(finding_.rivals);
  return Response::json(holder ? Json{{"state", "running"}, {"gateway", *holder}} : Json{{"state", "lost"}});
}

bool KeyView::shows(const Resolution& resolution) const {
  if (!finding_.majority_heard) return false;
  if (resolution.state == State::released) return is_unused();
  if (resolution.state == State::done) return is_answered() && !has_answer();
  return answer_ == resolution.answer;
}

std::optional<Response> KeyView::objection(const Resolution& resolution) const {
  const auto conflict = [](std::string_view reason) { return Response::error(409, reason); };
  if (!finding_.majority_heard || (has_answer() && !gateway_.available()))
    return Response::error(503, kNoMajority);
  if (resolution.state == State::answered && !Keyring::covers_all_fields(leading_->binding()))
    return conflict(
        "an earlier release stored this key, so no repeat can be given an answer; resolve it without one");
  const bool frees = resolution.state == State::released;
  const bool may_replace = is_withheld_ && resolution.state == State::answered;
  if (is_answered() && !is_failure(status_) && !may_replace &&
      (frees || (has_answer() && !leading_->is_supplied())))
    return conflict("the application has answered this request, and no error is stored for it");
  if (const auto holder =
          is_answered() && !frees ? std::nullopt : gateway_.claimant().running_at(finding_.rivals))
    return conflict(fmt::format("the request is still running at {}", *holder));
  const std::string danger = frees ? gateway_.who_may_send(finding_.rivals, resolution.stopped) : "";
  return danger.empty() ? std::nullopt : std::optional(conflict(danger));
}

}  // namespace seawall::ledger
