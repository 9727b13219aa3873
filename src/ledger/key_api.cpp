#include "ledger/key_api.hpp"

#include <spdlog/spdlog.h>

#include "ledger/key_search.hpp"

namespace seawall::ledger {
namespace {

using http::Json;
using http::Response;

constexpr std::string_view kNoMajority = "the ledger has no majority for this key";
constexpr std::string_view kNoAccount =
    "no request without an account holds this key; give --account, or --account '' for none";
constexpr std::string_view kChanged =
    "the key has been resolved or tried again since this command began; see `seawall ledger show`";
constexpr std::string_view kAnyAccount =
    "this key was stored before the service had its present accounts, so it may be another's. Look for it in "
    "every account's records, and add --former-account with the account that it had then, or '' for none";

/// What an operator has found out from the application's own records.
struct Resolution {
  State state = State::released;
  std::string answer;
  std::set<std::string> stopped;  ///< Gateways that are out of reach, and certain to send nothing more.
};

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

/// An operator's view of one key in one scope, as the voters knew it a moment ago.
class KeyView {
 public:
  KeyView(GatewayEnd& gateway, const ReadStatus& read_status, const Key& key, const Finding& finding)
      : gateway_(gateway), named_key_(key), finding_(finding), leading_(leading_attempt(finding.rivals)) {
    if (leading_ == nullptr || leading_->state != State::answered) return;
    answer_ = gateway.keyring().open(leading_->key, leading_->binding(), finding.answer);
    if (answer_ && read_status) status_ = read_status(*answer_);
    is_kept_ = !read_status || status_.has_value();
  }

  [[nodiscard]] bool is_unused() const { return leading_ == nullptr && finding_.majority_heard; }

  [[nodiscard]] const Key& named_key() const { return named_key_; }
  /// Empty if none holds the key.
  [[nodiscard]] std::string request() const {
    return leading_ == nullptr ? "" : Keyring::request_of(leading_->key, leading_->binding());
  }

  /// Changes with every attempt that takes the key.
  [[nodiscard]] std::uint64_t digest() const {
    std::uint64_t sum = 0;
    for (const Attempt& attempt : finding_.rivals) {
      if (attempt.holds_key() && attempt.is_open() == leading_->is_open())
        sum += Random(attempt.owner_run, std::to_string(attempt.number))();
    }
    return sum;
  }

  [[nodiscard]] Response describe() const {
    if (is_answered()) {
      const bool replays = has_answer() && is_kept_ && Keyring::covers_all_fields(leading_->binding());
      Json state{{"state", replays ? "answered" : "done"}};
      if (status_) state["status"] = *status_;
      return Response::json(state);
    }
    if (!finding_.majority_heard) return Response::error(503, kNoMajority);
    if (leading_ == nullptr) return Response::json({{"state", "unused"}});
    const auto holder = gateway_.running_at(finding_.rivals);
    return Response::json(holder ? Json{{"state", "running"}, {"gateway", *holder}}
                                 : Json{{"state", "lost"}});
  }

  /// Whether the key is already as the resolution would leave it.
  [[nodiscard]] bool shows(const Resolution& resolution) const {
    if (resolution.state == State::released) return is_unused();
    if (resolution.state == State::done) return is_answered() && !has_answer();
    return answer_ == resolution.answer;
  }

  /// Why this resolution must not be applied, if so.
  [[nodiscard]] std::optional<Response> objection(const Resolution& resolution) const {
    const auto conflict = [](std::string_view reason) { return Response::error(409, reason); };
    // The first voter that has an answer ends a look-up.
    if (has_answer() ? !gateway_.available() : !finding_.majority_heard)
      return Response::error(503, kNoMajority);
    if (resolution.state == State::answered && !Keyring::covers_all_fields(leading_->binding()))
      return conflict(
          "an earlier release stored this key, so no repeat can be given an answer; resolve it without one");
    const bool frees = resolution.state == State::released;
    if (is_answered() && !is_failure(status_) && (frees || (has_answer() && !leading_->is_supplied())))
      return conflict("the application has answered this request, and no error is stored for it");
    if (const auto holder = is_answered() && !frees ? std::nullopt : gateway_.running_at(finding_.rivals))
      return conflict(fmt::format("the request is still running at {}", *holder));
    const std::string danger = frees ? gateway_.who_may_send(finding_.rivals, resolution.stopped) : "";
    return danger.empty() ? std::nullopt : std::optional(conflict(danger));
  }

  // An attempt's answer cannot change, so another attempt takes its place: first, or the key would be free
  // between.
  void apply(const Resolution& resolution) const {
    if (resolution.state == State::released) {
      for (const Attempt& attempt : finding_.rivals) {
        const bool is_meant = &attempt == leading_ || (attempt.state == State::done &&
                                                       (leading_->is_supplied() || attempt.is_supplied()));
        if (is_meant && !attempt.is_open()) gateway_.settle({attempt}, State::freed);
      }
      return gateway_.resolve(finding_.rivals, State::released);
    }
    if (resolution.state == State::answered || has_answer())
      gateway_.settle({successor_of(finding_.rivals)}, resolution.state, resolution.answer);
    gateway_.settle({*leading_}, has_answer() ? State::freed : State::done);
  }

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
};

/// Of the scopes in which a request may hold the key, in the order in which a repeat is judged by them.
using Views = std::vector<KeyView>;

Response describe(const Views& views) {
  return views.empty() ? Response::json({{"state", "unused"}}) : views.front().describe();
}

std::string attempts_in(const Views& views) {
  std::uint64_t sum = 0;
  for (const KeyView& view : views) sum += view.digest();
  return fmt::format("{:016x}", sum);
}

bool all_show(const Views& views, const Resolution& resolution) {
  return std::ranges::all_of(views, [&](const KeyView& view) { return view.shows(resolution); });
}

/// Whether the former scope has a request that the present one does not show to be this account's.
bool may_be_anothers(const NamedKey& named, const Views& views) {
  if (!named.is_former_shared || views.empty()) return false;
  const KeyView& former = views.back();
  return former.named_key() != named.keys[0] && !former.request().empty() &&
         (views.size() == 1 || views.front().request() != former.request());
}

/// In all scopes or in none. Returns the refusal, if any.
std::optional<Response> resolve(const Views& views, const Resolution& resolution) {
  if (views.empty()) return Response::error(409, "no request holds this key, so nothing was changed");
  if (all_show(views, resolution))
    return Response::error(409, "the key is so already, and nothing was changed");
  for (const KeyView& view : views) {
    if (auto refusal = view.shows(resolution) ? std::nullopt : view.objection(resolution)) return refusal;
  }
  for (const KeyView& view : views) {
    if (!view.shows(resolution)) view.apply(resolution);
  }
  return std::nullopt;
}

}  // namespace

void add_key_api(node::Node& node, GatewayEnd& gateway, EncodeAnswer encode_answer, ReadStatus read_status) {
  const auto look_up = [&gateway, read_status = std::move(read_status)](const NamedKey& named,
                                                                        const auto& on_views) {
    gateway.look_up_latest({named.keys.begin(), named.keys.end()},
                           [&gateway, read_status, named, on_views](const Findings& findings) {
                             Views views;
                             for (const Key& key : named.keys) {
                               const KeyView view(gateway, read_status, key, findings.at(key));
                               if (!view.is_unused()) views.push_back(view);
                             }
                             on_views(views);
                           });
  };
  auto on_show = [&node, &gateway, look_up](const http::Request& request, const http::Respond& respond) {
    const NamedKey named = find_key(node.config(), gateway.keyring(), request.query);
    look_up(named, [named, names_attempts = request.query.contains("attempts"), respond](const Views& views) {
      if (views.empty() && named.lacks_account) return respond(Response::error(400, kNoAccount));
      const Response state = describe(views);
      respond(names_attempts && state.status == 200 ? Response::json({{"attempts", attempts_in(views)}})
                                                    : state);
    });
  };
  auto on_resolve = [&node, &gateway, look_up, encode = std::move(encode_answer)](
                        const http::Request& request, const http::Respond& respond) {
    const Json fields = request.json();
    const NamedKey named = find_key(node.config(), gateway.keyring(), fields);
    const Resolution resolution = read_resolution(fields, encode);
    spdlog::info("{} resolves the key {} as {}", request.user, http::to_text(*bytes_in(fields, "key")),
                 fields.at("outcome").dump());
    look_up(named,
            [look_up, named, resolution, meant = fields.value("attempts", ""), respond](const Views& before) {
              if (before.empty() && named.lacks_account) return respond(Response::error(400, kNoAccount));
              if (!meant.empty() && meant != attempts_in(before))
                return respond(Response::error(409, kChanged));
              if (may_be_anothers(named, before)) return respond(Response::error(409, kAnyAccount));
              if (const auto refusal = resolve(before, resolution)) return respond(*refusal);
              // A voter answers this only when it has stored the updates sent before.
              look_up(named, [respond](const Views& after) { respond(describe(after)); });
            });
  };
  node.api().add("GET", "/v1/ledger/key", std::move(on_show));
  node.api().add("POST", "/v1/ledger/resolve", std::move(on_resolve));
}

}  // namespace seawall::ledger
