#include "proxy/limbo.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "base/asio_address.hpp"

namespace seawall::proxy {
namespace {

using Tcp = asio::ip::tcp;

/// For an answer, before the application is barred and probed afresh. They are counted one by one, so that a
/// pause of this process is not blamed on it.
constexpr int kSecondsOfPatience = 3;
/// How long a request has been waiting when it gets a probe, if permits are short and if they are not.
constexpr Duration kSoon = 10ms;
constexpr Duration kLater = 250ms;
/// A probe speaks for requests that had this much of a start on it.
constexpr Duration kHeadStart = 3ms;
/// An application may get to a probe before the end of its backlog, so it is given a quarter as long again to
/// catch up. If it took longer than this, it must then answer another.
constexpr Duration kPrompt = 50ms;
constexpr Duration kLongestCatchingUp = 500ms;

}  // namespace

class Limbo::Prober {
 public:
  Prober(Loop& loop, const Endpoint& application, const std::function<bool()>& permits_are_short)
      : application_(application),
        permits_are_short_(permits_are_short),
        socket_(loop),
        next_probe_(loop, [this](Instant now) { probe_if_due(now); }),
        patience_(loop, [this](Instant now) { on_silence(now); }),
        catching_up_(loop, [this](Instant now) { on_caught_up(now); }) {}

  void doubt_previous_run(Duration cooling) {
    cooling_ = cooling;
    previous_run_lapses_ = Instant::max();
    probe(Clock::now());
  }

  Hold hold(SharedPermit permit) {
    const Instant now = Clock::now();
    held_.emplace_back(now, std::make_shared<SharedPermit>(std::move(permit)));
    if (!attempt_) next_probe_.set_no_later_than(now + wait());
    return Hold(held_.back().second);
  }

  [[nodiscard]] bool doubts_previous_run() const { return Clock::now() < previous_run_lapses_; }
  [[nodiscard]] bool is_deaf() const { return is_deaf_; }

 private:
  [[nodiscard]] Duration wait() const { return permits_are_short_ && permits_are_short_() ? kSoon : kLater; }

  void probe_if_due(Instant now) {
    while (!held_.empty() && *held_.front().second == nullptr) held_.pop_front();
    if (attempt_ || held_.empty()) return;
    const Instant due = held_.front().first + wait();
    due <= now ? probe(now) : next_probe_.set(due);
  }

  void probe(Instant now) {
    hang_up();
    began_ = now;
    silent_s_ = 0;
    patience_.set(now + 1s);
    socket_.async_connect(to_asio<Tcp::endpoint>(application_),
                          attempt_.emplace().guard([this](boost::system::error_code error) {
                            if (error == asio::error::connection_refused) return on_answer();
                            if (error) return;  // its host may only be cut off
                            std::ignore = socket_.shutdown(Tcp::socket::shutdown_send, error);
                            socket_.async_wait(Tcp::socket::wait_read,
                                               attempt_->guard([this](auto) { on_answer(); }));
                          }));
  }

  void hang_up() {
    attempt_.reset();
    socket_ = Tcp::socket(socket_.get_executor());
  }

  void on_silence(Instant now) {
    if (++silent_s_ < kSecondsOfPatience) return patience_.set(now + 1s);
    if (!std::exchange(is_deaf_, true))
      spdlog::warn("the application at {} is not reading, and gets no requests", application_.to_string());
    last_answered_.reset();
    probe(now);
  }

  void on_answer() {
    patience_.cancel();
    const Instant now = Clock::now();
    took_ = is_deaf_ && !last_answered_ ? kSecondsOfPatience * 1s : now - began_;
    catching_up_.set(now + std::min(took_ / 4, kLongestCatchingUp));
  }

  void on_caught_up(Instant now) {
    const std::optional<Instant> before = std::exchange(last_answered_, began_);
    const std::optional<Instant> proven = took_ <= kPrompt ? began_ : before;
    if (!proven) return probe(now);
    if (std::exchange(is_deaf_, false))
      spdlog::warn("the application at {} is reading again", application_.to_string());
    previous_run_lapses_ = std::min(previous_run_lapses_, now + cooling_);
    while (!held_.empty() && held_.front().first + kHeadStart <= *proven) held_.pop_front();
    hang_up();
    probe_if_due(now);
  }

  Endpoint application_;
  const std::function<bool()>& permits_are_short_;
  std::deque<std::pair<Instant, std::shared_ptr<SharedPermit>>> held_;
  Duration cooling_{};
  Instant previous_run_lapses_;
  bool is_deaf_ = false;

  Instant began_;  // of the probe that is under way
  int silent_s_ = 0;
  Duration took_{};
  std::optional<Instant> last_answered_;  // when the one before it began
  Tcp::socket socket_;
  Timer next_probe_;
  Timer patience_;
  Timer catching_up_;
  std::optional<Lifetime> attempt_;
};

Limbo::Limbo(Loop& loop, const wire::Setup& setup, Duration cooling, std::function<bool()> permits_are_short)
    : loop_(loop), permits_are_short_(std::move(permits_are_short)) {
  reconfigure(setup);
  for (const auto& [application, prober] : probers_) prober->doubt_previous_run(cooling);
}

Limbo::~Limbo() = default;

void Limbo::reconfigure(const wire::Setup& setup) {
  auto before = std::exchange(probers_, {});
  for (const wire::Service& service : setup.services()) {
    for (const std::string& text : service.applications()) {
      const Endpoint application = Endpoint::parse(text).value();
      probers_.insert(before.extract(application));
      if (auto& prober = probers_[application]; !prober)
        prober = std::make_unique<Prober>(loop_, application, permits_are_short_);
    }
  }
}

Limbo::Hold Limbo::hold(SharedPermit permit, const Endpoint& application) {
  const auto found = probers_.find(application);
  return found == probers_.end() ? Hold() : found->second->hold(std::move(permit));
}

void Limbo::hold_for_all(const SharedPermit& permit) {
  for (const auto& [application, prober] : probers_) {
    if (!prober->doubts_previous_run()) prober->hold(permit);  // or it has been sent nothing
  }
}

bool Limbo::bars(const Endpoint& application) const {
  const auto found = probers_.find(application);
  return found != probers_.end() && (found->second->is_deaf() || found->second->doubts_previous_run());
}

bool Limbo::doubts_previous_run() const {
  return std::ranges::any_of(probers_, [](const auto& entry) { return entry.second->doubts_previous_run(); });
}

}  // namespace seawall::proxy
