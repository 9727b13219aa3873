#include "proxy/limbo.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/asio_address.hpp"

namespace seawall::proxy {
namespace {

using Tcp = asio::ip::tcp;

/// For an answer, before the application is barred and knocked at afresh.
constexpr Duration kPatience = 3s;
/// An application that wakes may get to the knock before its older connections.
constexpr Duration kCatchingUp = 500ms;

}  // namespace

class Limbo::Knocker {
 public:
  Knocker(Loop& loop, const Endpoint& application)
      : application_(application),
        socket_(loop),
        patience_(loop, [this](Instant) { on_silence(); }),
        catching_up_(loop, [this](Instant) { on_caught_up(); }) {}

  void doubt_previous_run(Duration cooling) {
    cooling_ = cooling;
    previous_run_lapses_ = Instant::max();
    knock();
  }

  void hold(SharedPermit permit) {
    for_next_knock_.push_back(std::move(permit));
    if (!attempt_) knock();
  }

  [[nodiscard]] bool doubts_previous_run() const { return Clock::now() < previous_run_lapses_; }
  [[nodiscard]] bool is_deaf() const { return is_deaf_; }

 private:
  void knock() {
    std::ranges::move(std::exchange(for_next_knock_, {}), std::back_inserter(held_));
    hang_up();
    patience_.set(Clock::now() + kPatience);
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

  void on_silence() {
    if (!std::exchange(is_deaf_, true))
      spdlog::warn("the application at {} is not reading, and gets no requests", application_.to_string());
    knock();
  }

  void on_answer() {
    patience_.cancel();
    catching_up_.set(Clock::now() + kCatchingUp);
  }

  void on_caught_up() {
    if (std::exchange(is_deaf_, false))
      spdlog::warn("the application at {} is reading again", application_.to_string());
    previous_run_lapses_ = std::min(previous_run_lapses_, Clock::now() + cooling_);
    held_.clear();
    hang_up();
    if (!for_next_knock_.empty()) knock();
  }

  Endpoint application_;
  std::vector<SharedPermit> held_;  // from before the knock that is under way
  std::vector<SharedPermit> for_next_knock_;
  Duration cooling_{};
  Instant previous_run_lapses_;
  bool is_deaf_ = false;
  Tcp::socket socket_;
  Timer patience_;
  Timer catching_up_;
  std::optional<Lifetime> attempt_;
};

Limbo::Limbo(Loop& loop, const wire::Setup& setup, Duration cooling) : loop_(loop) {
  reconfigure(setup);
  for (const auto& [application, knocker] : knockers_) knocker->doubt_previous_run(cooling);
}

Limbo::~Limbo() = default;

void Limbo::reconfigure(const wire::Setup& setup) {
  auto before = std::exchange(knockers_, {});
  for (const wire::Service& service : setup.services()) {
    for (const std::string& text : service.applications()) {
      const Endpoint application = Endpoint::parse(text).value();
      knockers_.insert(before.extract(application));
      if (auto& knocker = knockers_[application]; !knocker)
        knocker = std::make_unique<Knocker>(loop_, application);
    }
  }
}

void Limbo::hold(SharedPermit permit, const Endpoint& application) {
  if (const auto found = knockers_.find(application); found != knockers_.end())
    found->second->hold(std::move(permit));
}

void Limbo::hold_for_all(const SharedPermit& permit) {
  for (const auto& [application, knocker] : knockers_) {
    if (!knocker->doubts_previous_run()) knocker->hold(permit);  // or it has been sent nothing
  }
}

bool Limbo::bars(const Endpoint& application) const {
  const auto found = knockers_.find(application);
  return found != knockers_.end() && (found->second->is_deaf() || found->second->doubts_previous_run());
}

bool Limbo::doubts_previous_run() const {
  return std::ranges::any_of(knockers_,
                             [](const auto& entry) { return entry.second->doubts_previous_run(); });
}

}  // namespace seawall::proxy
