#include "rollout/leader.hpp"

#include <spdlog/spdlog.h>

#include "rollout/subscriber.hpp"

namespace seawall::rollout {
namespace {

/// Writers wait beyond either. The time is longer than it takes to give up on a dead site, which so delays
/// nobody.
constexpr Duration kMaxLag = 2s;
constexpr size_t kMaxUnstagedRecords = 600'000;

constexpr Duration kRestAfterFailedChore = 10s;
/// Time for a gateway to say that it has them.
constexpr Duration kRestAfterPartners = 500ms;

rules::Capacity known_capacity(const stored::State& state, rules::Capacity configured) {
  if (state.room_for_rules() == 0) return configured;
  return {state.room_for_rules(), state.room_for_detailed_rules()};
}

/// Where the last leader's clock stopped. It ran on for up to a second after it was stored, and for no longer
/// than has really passed.
Duration last_reading(const stored::State& state, std::int64_t unix_time_ms) {
  const std::int64_t since = state.clock_unix_ms() == 0 ? 0 : unix_time_ms - state.clock_unix_ms();
  return state.clock_s() * 1s + std::clamp<std::int64_t>(since, 0, 1000) * 1ms;
}

}  // namespace

Submission automatic_write(const std::string& name, std::string summary, rules::Edit edit) {
  Submission submission{.skip_if_idle = true};
  submission.receipt.set_user("seawall/" + name);
  submission.receipt.set_summary(std::move(summary));
  edit.force = true;
  submission.make_edit = [edit = std::move(edit)] { return edit; };
  return submission;
}

Leader::Leader(Surroundings surroundings, store::Term term, Recovered recovered, Setup setup, Instant now)
    : surroundings_(std::move(surroundings)),
      term_(term),
      first_term_(surroundings_.store.first_term()),
      now_(now),
      clock_origin_(now - last_reading(recovered.state, surroundings_.unix_time_ms())),
      editor_(std::move(recovered.book), std::move(recovered.history), {recovered.state.head()},
              surroundings_.editing,
              {std::bind_front(&Leader::circumstances, this), std::bind_front(&Leader::on_version, this)}),
      roster_(to_roster(recovered.state.roster())),
      roster_since_{recovered.state.roster_since()},
      last_term_(term_of(recovered.state, {recovered.state.head()})),
      writer_(surroundings_.store, term, recovered.state, [this] { on_stored(); }),
      stored_(surroundings_.compacting),
      served_(surroundings_.compacting),
      feed_(surroundings_.mesh, served_, term),
      capacity_(known_capacity(recovered.state, setup.settings.capacity)),
      staged_{recovered.state.released()},
      acknowledged_{recovered.state.acknowledged()} {
  for (DeltaPtr& delta : recovered.stored) stored_.append(std::move(delta));
  for (DeltaPtr& delta : recovered.served) served_.append(std::move(delta));
  configure(std::move(setup));
}

void Leader::configure(Setup setup) {
  setup_ = std::move(setup);
  std::ranges::sort(setup_.gateways);
  progress_.set_members(setup_.sites, setup_.gateways, now_);
  writer_.note_sites(setup_.sites, setup_.deleted_sites);
  capacity_ = progress_.capacity(capacity_, setup_.settings.capacity);
  next_protection_ = now_;
  do_chores();
}

rules::LogTime Leader::clock() const {
  return (now_ - clock_origin_) / 1s;
}

void Leader::submit(Submission submission, Editor::Done done) {
  submission.receipt.set_unix_time_s(surroundings_.unix_time_ms() / 1000);
  submission.receipt.set_withheld(is_on_hold() || !is_checked());
  editor_.submit(std::move(submission), [this, done = std::move(done)](Verdict verdict) {
    const Version version{verdict.receipt.version()};
    when_stored(version, [done, verdict = std::move(verdict)]() mutable { done(std::move(verdict)); });
  });
}

bool Leader::inspect(Look look) {
  look.done = [this, done = std::move(look.done)](Version version) {
    when_stored(version, [done, version] { done(version); });
  };
  return editor_.inspect(std::move(look));
}

void Leader::when_stored(Version version, std::function<void()> done) {
  if (version <= head()) return done();
  awaiting_store_.emplace(version, std::move(done));
}

void Leader::await_acknowledgement(Version version, Duration patience, std::function<void()> done) {
  if (version <= acknowledged_) return done();
  awaiting_acknowledgement_.emplace(version, Waiter{now_ + patience, std::move(done)});
}

void Leader::resume(std::function<void()> on_stored) {
  writer_.resume();
  awaiting_resumption_.push_back(std::move(on_stored));
}

bool Leader::withholds() const {
  // A former leader's last versions may never have counted, and are safe only once a later write does.
  const bool is_unconfirmed = !writer_.has_written() && head() > released();
  return is_on_hold() || !is_checked() || is_unconfirmed ||
         served_.snapshot_version().value < state().skipped_to();
}

std::optional<rules::Circumstances> Leader::circumstances(bool is_urgent) const {
  if (!is_urgent && (lag() > kMaxLag || unstaged_records_ > kMaxUnstagedRecords)) return std::nullopt;
  return rules::Circumstances{.now = clock(),
                              .capacity = capacity(),
                              .max_cut_off_share = setup_.settings.max_cut_off_share,
                              .clients = clients_};
}

void Leader::on_version(const stored::Receipt& receipt, rules::Edited edited, const History::Evicted& evicted,
                        std::optional<Roster> roster) {
  const Version version{receipt.version()};
  if (roster) std::tie(roster_, roster_since_) = std::pair(*roster, version);
  writer_.add_version(receipt, edited, evicted, std::move(roster));
  unstaged_.push_back({version, now_, edited.applied.stored.records});
  unstaged_records_ += unstaged_.back().records;
  const store::Term previous = std::exchange(last_term_, term_);
  unstored_.emplace_back(
      std::make_shared<Delta>(version, false, roster_, std::move(edited.applied.stored), term_, previous),
      std::make_shared<Delta>(version, false, roster_, std::move(edited.applied.served), term_, previous));
}

void Leader::on_stored() {
  for (; !unstored_.empty() && unstored_.front().first->version <= head(); unstored_.pop_front()) {
    stored_.append(std::move(unstored_.front().first));
    served_.append(std::move(unstored_.front().second));
  }
  feed_.pump();
  while (!awaiting_store_.empty() && awaiting_store_.begin()->first <= head()) {
    awaiting_store_.extract(awaiting_store_.begin()).mapped()();
  }
  if (released() > announced_release_ && !withholds()) {
    announced_release_ = released();
    wire::Answer news;
    news.set_released(released().value);
    news.set_released_term(term_of(state(), released()).value);
    news.set_leader_term(term_.value);
    for (const NodeId gateway : setup_.gateways) send_lease_datagram(surroundings_.mesh, gateway, news);
  }
  advance();
}

void Leader::handle_ask(NodeId from, const wire::Ask& ask, Instant now) {
  progress_.handle_ask(from, ask, now);
  if (withholds()) return;
  feed_.handle_ask(from, ask);
  if (ask.partners_digest() != editor_.partners().digest() &&
      (ask.relays_partners() || std::ranges::binary_search(setup_.gateways, from)))
    send_partners(from, now);
}

void Leader::send_partners(NodeId node, Instant now) {
  mesh::Mesh& mesh = surroundings_.mesh;
  if (now < next_partners_[node] || mesh.backlog_bytes(node, mesh::Topic::abuse) != 0) return;
  next_partners_[node] = now + kRestAfterPartners;
  mesh.send_message(node, mesh::Topic::abuse, as_bytes(editor_.partners().message()));
}

void Leader::tick(Instant now) {
  now_ = now;
  progress_.tick(surroundings_.mesh, staged_, head(), now);
  capacity_ = progress_.capacity(capacity_, setup_.settings.capacity);
  feed_.pump();
  advance();
  const Version settled = is_on_hold() || !is_checked() ? head() : released();
  served_.fold_up_to({state().skipped_to()});
  served_.compact(settled);
  if (!writer_.is_writing_snapshot()) {
    stored_.compact(settled, [this](const DeltaPtr& snapshot) { writer_.add_snapshot(snapshot); });
  }
  do_chores();
}

void Leader::advance() {
  if (!withholds()) staged_ = std::max(staged_, progress_.staged(head(), now_));
  const Version settled = withholds() ? head() : staged_;
  for (; !unstaged_.empty() && unstaged_.front().version <= settled; unstaged_.pop_front()) {
    unstaged_records_ -= unstaged_.front().records;
  }
  const stored::State& state = writer_.stored();
  const Electorate electorate{to_roster(state.roster()),
                              {state.roster_since()},
                              to_roster(state.previous_roster()),
                              to_roster(state.sites())};
  acknowledged_ = progress_.acknowledgeable(electorate, released(), acknowledged_, now_);
  const ClockReading reading{clock(), surroundings_.unix_time_ms() - (now_ - clock_origin_) % 1s / 1ms,
                             editor_.next_expiry() != 0};
  writer_.advance(progress_.releasable(staged_, now_), acknowledged_, reading, capacity_);
  answer_waiters();
  editor_.resume();
}

void Leader::answer_waiters() {
  std::vector<std::function<void()>> due;
  if (writer_.has_stored_resumption()) due.swap(awaiting_resumption_);
  std::erase_if(awaiting_acknowledgement_, [&](const auto& entry) {
    const bool is_due = entry.first <= acknowledged_ || now_ >= entry.second.deadline;
    if (is_due) due.push_back(entry.second.done);
    return is_due;
  });
  for (const auto& done : due) done();
}

void Leader::do_chores() {
  using Kind = rules::Edit::Kind;
  if (now_ >= next_protection_) {
    next_protection_ = Instant::max();
    rules::Edit edit{Kind::sync, std::string(rules::kMeshList)};
    for (const Prefix& prefix : setup_.own_addresses)
      edit.records.push_back({{{{prefix}, rules::Action::allow}}});
    submit(automatic_write("mesh", "sync mesh", std::move(edit)), [this](const Verdict& verdict) {
      if (!verdict.failed()) return;
      spdlog::warn("cannot protect the mesh's own addresses: {}", verdict.reason);
      next_protection_ = now_ + kRestAfterFailedChore;
    });
  }
  // One change at a time: the stored state remembers only the roster before this one.
  if (roster_ != setup_.gateways && acknowledged_ >= roster_since_ &&
      !std::exchange(changing_roster_, true)) {
    Submission submission =
        automatic_write("mesh", "new roster of gateways", {Kind::change, std::string(rules::kMeshList)});
    submission.roster = setup_.gateways;
    submission.skip_if_idle = false;
    submit(std::move(submission), [this](const Verdict&) { changing_roster_ = false; });
  }
  if (editor_.next_expiry() != 0 && editor_.next_expiry() <= clock() && !std::exchange(expiring_, true)) {
    Submission submission = automatic_write("expiry", "expire", {Kind::expire});
    submission.is_urgent = true;  // it only removes rules, so it cannot outrun a slow site for long
    submit(std::move(submission), [this](const Verdict&) { expiring_ = false; });
  }
}

}  // namespace seawall::rollout
