#include "announce/keeper.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>

#include "announce/bird.hpp"
#include "announce/channel.hpp"
#include "base/error.hpp"

namespace seawall::announce {
namespace {

constexpr Duration kIdlePoll = 500ms;
/// While a change is on its way out. BIRD writes an update in the turn of its loop after it counts it, so a
/// withdrawal is reported only when two polls in a row show it.
constexpr Duration kBusyPoll = 10ms;
constexpr Duration kBusySpell = 200ms;

/// Longer than the keeper waits for a BIRD that hangs, so that it can kill that one first.
constexpr timespec kLongestFreeze = {.tv_sec = 3};

/// Has the kernel kill this process unless it is wound up again in time. That works on a stopped process too.
class Fuse {
 public:
  Fuse() {
    sigevent event{};
    event.sigev_notify = SIGEV_SIGNAL;
    event.sigev_signo = SIGKILL;
    check_errno(::timer_create(CLOCK_MONOTONIC, &event, &timer_), "make a timer");
  }
  Fuse(const Fuse&) = delete;
  ~Fuse() { ::timer_delete(timer_); }

  void wind_up() {
    const itimerspec due = {.it_value = kLongestFreeze};
    ::timer_settime(timer_, 0, &due, nullptr);
  }

 private:
  timer_t timer_{};
};

class Keeper {
 public:
  explicit Keeper(int channel) : channel_(channel) {}

  void run() {
    while (take_orders()) {
      const Instant now = Clock::now();
      if (!silent_config_.empty()) step(now);
      wait_until(now < deadline_ ? std::min(deadline_, next_poll_) : next_poll_);
    }
  }

 private:
  bool take_orders() {
    wire::Order order;
    Received received;
    while ((received = receive_on(channel_, order)) == Received::message) {
      deadline_ = Instant(std::chrono::nanoseconds(order.hold_until_ns()));
      if (order.silent_config().empty()) continue;
      announcing_config_ = order.announcing_config();
      silent_config_ = order.silent_config();
      changed_ = true;
      last_report_.clear();
    }
    return received != Received::closed;
  }

  void step(Instant now) {
    const bool holding = now < deadline_;
    if (changed_ || holding != holding_) {
      changed_ = false;
      holding_ = holding;
      busy_until_ = now + kBusySpell;
      silent_polls_ = 0;
      is_withdrawn_ = false;
    } else if (now < next_poll_) {
      return;
    }
    wire::Report report = drive_bird();
    const bool silent = std::ranges::none_of(report.protocols(), &wire::Report::Protocol::exporting);
    silent_polls_ = silent && !holding ? std::min(silent_polls_ + 1, 2) : 0;
    is_withdrawn_ = silent_polls_ == 2 && (is_withdrawn_ || neighbours_have_all());
    if (is_withdrawn_) report.set_withdrawn_after_ns(deadline_.time_since_epoch().count());
    if (auto text = report.SerializeAsString(); text != last_report_ && send_on(channel_, report)) {
      last_report_ = std::move(text);
      if (!report.error().empty()) spdlog::error("{}; trying again", report.error());
    }
    const bool busy = now < busy_until_ || (!holding && silent_polls_ < 2);
    next_poll_ = Clock::now() + (busy && bird_ ? kBusyPoll : kIdlePoll);
  }

  wire::Report drive_bird() {
    try {
      if (!bird_) bird_.emplace(silent_config_);
      if (!fuse_) fuse_.emplace();
      fuse_->wind_up();
      bird_->configure(Clock::now() < deadline_ ? announcing_config_ : silent_config_);
      fuse_->wind_up();
      return bird_->describe();
    } catch (const Error& error) {
      bird_.reset();
      fuse_.reset();
      wire::Report report;
      report.set_error(error.what());
      return report;
    }
  }

  void wait_until(Instant due) const {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(due - Clock::now());
    pollfd channel = {.fd = channel_, .events = POLLIN};
    ::poll(&channel, 1, silent_config_.empty() ? -1 : static_cast<int>(std::max(wait, 0ms).count()));
  }

  int channel_;
  std::string announcing_config_;
  std::string silent_config_;
  Instant deadline_;
  bool changed_ = false;
  bool holding_ = false;
  int silent_polls_ = 0;
  bool is_withdrawn_ = false;
  Instant busy_until_;
  Instant next_poll_;
  std::string last_report_;
  std::optional<Fuse> fuse_;  // while BIRD runs
  std::optional<Bird> bird_;
};

}  // namespace

void run_keeper(int channel, const Path& runtime) {
  std::filesystem::current_path(runtime);
  ::umask(077);  // the config may hold passwords
  ::setsid();    // a Ctrl-C is the daemon's to handle
  Keeper(channel).run();
}

}  // namespace seawall::announce
