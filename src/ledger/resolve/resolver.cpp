#include "ledger/resolve/resolver.hpp"

#include "ledger/keys/footprint.hpp"

namespace seawall::ledger {
namespace {

constexpr ChangeFailure kNotStored{
    503, "too few voters have stored the change; see `seawall ledger status` and `seawall ledger show`"};
constexpr ChangeFailure kNotAsAsked{
    409,
    "the key has not ended as asked, since something else has changed it or the voters lack room for the "
    "answer; see `seawall ledger show`"};

// An attempt's answer cannot change, so another attempt takes its place: first, or the key would be free
// between.
std::deque<Attempt> steps_of(const KeyChange& change) {
  const Attempt& leading = *leading_attempt(change.attempts);
  const State wanted = change.resolution.state;
  std::deque<Attempt> steps;
  const auto add = [&](const Attempt& attempt, State state) { steps.emplace_back(attempt).state = state; };
  const bool frees = wanted == State::released;
  if (!frees) {
    add(successor_of(change.attempts), wanted);
    steps.back().set_failed(false);
  }
  const auto is_meant = [&](const Attempt& other) {
    if (other.is_open() || (other.holds_key() && other.has_failed())) return true;
    return frees ? other.state == State::done && (leading.is_supplied() || other.is_supplied())
                 : other.holds_key() && other.state > State::done && other.is_supplied();
  };
  // An answer that its owner reports later must undo a release, but not displace a successor or a retry.
  const auto end = [&](const Attempt& one) {
    if (!frees || !one.is_open()) return add(one, State::freed);
    add(supersede(one), State::freed);
    add(one, State::released);
  };
  for (const Attempt& attempt : change.attempts) {
    if (&attempt != &leading && is_meant(attempt)) end(attempt);
  }
  end(leading);
  return steps;
}

class Resolver : public std::enable_shared_from_this<Resolver> {
 public:
  using OnDone = std::function<void(const Key&, std::optional<ChangeFailure>)>;

  Resolver(GatewayEnd& gateway, KeyChange change, OnDone on_done)
      : gateway_(gateway), change_(std::move(change)), on_done_(std::move(on_done)) {}

  /// A retry finds the key by way of its redirects or its footprint, so those start a new retention with it.
  void begin() {
    if (change_.resolution.state == State::released) return take_step();
    const auto on_way_back = [this, self = shared_from_this()](const Finding& finding) {
      if (!finding.majority_heard) return on_done_(key_, ChangeFailure{503, kNoMajority});
      if (const Attempt* record = leading_attempt(finding.rivals))
        change_.first_step = parse_key(record->binding());
      renew_leads();
    };
    gateway_.claimant().look_up(gateway_.keyring().way_back_from(key_), on_way_back);
  }

 private:
  void renew_leads() {
    std::set<Key> leads = steps_before(key_, change_.first_step.value_or(key_), gateway_.keyring());
    const Key footprints = gateway_.keyring().footprint_of(leading_attempt(change_.attempts)->binding());
    leads.insert(footprints);
    gateway_.look_up_all(leads, [this, self = shared_from_this(), footprints](const Findings& findings) {
      for (const auto& [key, finding] : findings) {
        if (!finding.majority_heard) return on_done_(key_, ChangeFailure{503, kNoMajority});
        if (key == footprints) {
          std::ranges::copy_if(finding.rivals, std::front_inserter(steps_),
                               [this](const Attempt& one) { return leads_to(one, key_); });
        } else if (leading_attempt(finding.rivals) != nullptr) {
          steps_.emplace_front(successor_of(finding.rivals)).state = State::done;
        }
      }
      take_step();
    });
  }

  void take_step() {
    Claimant& claimant = gateway_.claimant();
    if (steps_.empty()) return claimant.look_up(key_, std::bind_front(&Resolver::check, shared_from_this()));
    claimant.settle({steps_.front()}, steps_.front().state, change_.resolution.answer);
    const auto on_read = [self = shared_from_this()](const Finding& read) {
      self->steps_.pop_front();
      read.is_stored ? self->take_step() : self->on_done_(self->key_, kNotStored);
    };
    claimant.owner().read_back(steps_.front(), on_read, Clock::now());
    claimant.flush_soon();
  }

  void check(const Finding& finding) const {
    if (KeyView(gateway_, {}, key_, finding).shows(change_.resolution) || is_taken_by_retry(finding))
      return on_done_(key_, std::nullopt);
    on_done_(key_, finding.majority_heard ? kNotAsAsked : ChangeFailure{503, kNoMajority});
  }

  [[nodiscard]] bool is_taken_by_retry(const Finding& finding) const {
    const Attempt* leading = leading_attempt(finding.rivals);
    return change_.resolution.state == State::released && leading != nullptr && !leading->is_supplied() &&
           std::ranges::none_of(change_.attempts, [&](const Attempt& old) { return old.is_same(*leading); });
  }

  GatewayEnd& gateway_;
  KeyChange change_;
  OnDone on_done_;
  Key key_ = change_.attempts.front().key;
  std::deque<Attempt> steps_ = steps_of(change_);
};

}  // namespace

std::set<Key> steps_before(const Key& key, Key step, const Keyring& keyring) {
  std::set<Key> steps;
  for (; step != key && steps.size() < kMaxRedirects; step = keyring.key_after_redirect(step))
    steps.insert(step);
  return step == key ? steps : std::set<Key>();
}

void change_keys(GatewayEnd& gateway, const std::vector<KeyChange>& changes,
                 std::function<void(const ChangeFailures&)> on_done, std::string_view known_scope) {
  if (changes.empty()) return on_done({});
  struct Progress {
    size_t left;
    std::function<void(const ChangeFailures&)> on_done;
    ChangeFailures failures;
  };
  const auto gather = [progress = std::make_shared<Progress>(changes.size(), std::move(on_done))](
                          const Key& key, std::optional<ChangeFailure> failure) {
    if (failure) progress->failures[key] = *failure;
    if (--progress->left == 0) progress->on_done(progress->failures);
  };
  const auto begin = [&gateway, changes, gather](bool are_uses_kept) {
    for (const KeyChange& change : changes) {
      are_uses_kept ? std::make_shared<Resolver>(gateway, change, gather)->begin()
                    : gather(change.attempts.front().key, kNotStored);
    }
  };
  std::vector<Attempt> renewed;
  for (const KeyChange& change : changes) {
    if (change.resolution.state != State::released) renewed.push_back(*leading_attempt(change.attempts));
  }
  renewed.empty() ? begin(true) : mark_ended_uses(gateway.claimant(), renewed, known_scope, begin);
}

}  // namespace seawall::ledger
