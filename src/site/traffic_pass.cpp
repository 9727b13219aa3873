#include "site/traffic_pass.hpp"

#include "announce/channel.hpp"
#include "site/handover.pb.h"

namespace seawall::site {
namespace {

constexpr Duration kPollPeriod = 10ms;
constexpr Duration kTellingPeriod = 100ms;
/// For each step of a pass, which takes milliseconds. A frozen giver's lease has run out by then.
constexpr Duration kPatience = 5s;
/// Outlasts a round trip to the furthest gateway.
constexpr Duration kLinger = 1s;

}  // namespace

TrafficPass::TrafficPass(Loop& loop, int channel, Part part, Hooks hooks)
    : channel_(channel),
      hooks_(std::move(hooks)),
      state_(part == Part::taker ? State::preparing : State::carrying),
      ticker_(loop, kPollPeriod, [this](Instant) { advance(); }),
      teller_(loop, kTellingPeriod, [this](Instant) { tell_lease(); }),
      patience_(loop, [this](Instant) { give_up(); }),
      linger_(loop, [this](Instant) { hooks_.on_passed(); }) {
  watch_.emplace(loop, channel, [this] { take_cues(); });
}

void TrafficPass::take_cues() {
  wire::Cue cue;
  announce::Received received;
  while ((received = announce::receive_on(channel_, cue)) == announce::Received::message) {
    if (cue.has_serves_until_ns()) {
      other_serves_until_ = Instant(std::chrono::nanoseconds(cue.serves_until_ns()));
      other_forwarded_ = cue.forwarded();
    } else if (state_ == State::carrying && cue.has_ready()) {
      cue.set_last_rule_version(hooks_.freeze().value);
      announce::send_on(channel_, cue);
      enter(State::frozen);
    } else if (state_ == State::asked && cue.has_last_rule_version()) {
      goal_ = {cue.last_rule_version()};
      enter(State::catching_up);
    } else if (state_ == State::frozen && cue.has_attached()) {
      enter(State::passed);
      linger_.set(Clock::now() + kLinger);
    }
  }
  if (received == announce::Received::closed) give_up();
}

void TrafficPass::advance() {
  if (state_ != State::preparing && state_ != State::catching_up) return;
  const auto version = hooks_.readiness();
  if (!version || *version < goal_) return;
  wire::Cue cue;
  if (state_ == State::preparing) {
    cue.set_ready(true);
    enter(State::asked);
  } else {
    hooks_.attach();
    cue.set_attached(true);
    enter(State::carrying);
  }
  announce::send_on(channel_, cue);
  tell_lease();
}

void TrafficPass::tell_lease() {
  if (state_ != State::carrying) return;
  wire::Cue cue;
  cue.set_serves_until_ns(hooks_.serves_until().time_since_epoch().count());
  cue.set_forwarded(hooks_.forwarded());
  announce::send_on(channel_, cue);
}

void TrafficPass::enter(State state) {
  state_ = state;
  patience_.cancel();
  if (state == State::asked || state == State::frozen) patience_.set(Clock::now() + kPatience);
}

void TrafficPass::give_up() {
  enter(State::alone);
  watch_.reset();
  linger_.cancel();
  hooks_.on_alone();
}

}  // namespace seawall::site
