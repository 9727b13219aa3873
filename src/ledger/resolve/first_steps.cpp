#include "ledger/resolve/first_steps.hpp"

namespace seawall::ledger {
namespace {

using OnDone = std::function<void(const ChangeFailures&)>;

/// A follower stores its redirects with its claim and its outcome, but a voter may have got those later.
constexpr Duration kAgeMargin = 1min;

std::optional<Key> key_before(Key key) {
  for (auto byte = key.rbegin(); byte != key.rend();) {
    if ((*byte++)-- != 0) return key;
  }
  return std::nullopt;
}

/// Nothing if the note is lost, or has only a part of its account.
std::optional<Key> first_step_in(std::string_view sealed_note, const Key& key, const Keyring& keyring) {
  const auto note = keyring.open_note(key, sealed_note);
  if (!note) return std::nullopt;
  const Key first = keyring.key_of({.service = note->service, .key = note->key, .account = note->account});
  return first == key || !steps_before(key, first, keyring).empty() ? std::optional(first) : std::nullopt;
}

void search_logs(GatewayEnd& gateway, std::vector<KeyChange> changes, const OnDone& on_done) {
  Duration span{};
  for (const KeyChange& change : changes) {
    if (change.first_step) continue;
    for (const Attempt& attempt : change.attempts) {
      if (attempt.is_open()) span = std::max(span, attempt.time_s * 1s + kAgeMargin);
    }
  }
  if (span == 0s) return change_keys(gateway, changes, on_done);
  gateway.survey_redirects(
      span, [&gateway, changes = std::move(changes), on_done](const Surveys::Result& survey) mutable {
        std::map<Key, Key> step_before;
        for (const Key& step : survey.redirects)
          step_before[gateway.keyring().key_after_redirect(step)] = step;
        for (KeyChange& change : changes) {
          Key step = change.attempts.front().key;
          while (step_before.contains(step)) step = step_before[step];
          if (!change.first_step) change.first_step = step;
        }
        change_keys(gateway, changes, on_done);
      });
}

void read_notes(GatewayEnd& gateway, std::vector<KeyChange> changes, size_t next, const OnDone& on_done) {
  constexpr size_t kMaxNotes = 1000;
  if (next == changes.size()) return search_logs(gateway, std::move(changes), on_done);
  const std::optional<Key> after = key_before(changes[next].attempts.front().key);
  gateway.survey(
      after, kMaxNotes,
      [&gateway, changes = std::move(changes), next, on_done](const Surveys::Result& survey) mutable {
        for (; next < changes.size(); ++next) {
          const Key& key = changes[next].attempts.front().key;
          if (survey.notes.size() == kMaxNotes && key > survey.notes.rbegin()->first) break;
          if (survey.notes.contains(key))
            changes[next].first_step = first_step_in(survey.notes.at(key), key, gateway.keyring());
        }
        read_notes(gateway, std::move(changes), next, on_done);
      });
}

}  // namespace

void change_with_first_steps(GatewayEnd& gateway, std::vector<KeyChange> changes, const OnDone& on_done) {
  if (changes.empty() || changes.front().resolution.state == State::released)
    return change_keys(gateway, changes, on_done);
  read_notes(gateway, std::move(changes), 0, on_done);
}

}  // namespace seawall::ledger
