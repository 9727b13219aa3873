#include "admission/probes.hpp"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>

#include "admission/permit_pool.hpp"
#include "admission/prober.hpp"
#include "base/asio_address.hpp"

namespace seawall::admission {
namespace {

using Tcp = asio::ip::tcp;

/// For an answer, before the application is barred. They are counted one by one, so that a pause of this
/// process is not blamed on it.
constexpr int kSecondsOfPatience = 3;

/// Has the kernel end the connection if the other host is silent, or has forgotten it.
void watch_host(int socket) {
  const auto set = [socket](int level, int option, int value) {
    ::setsockopt(socket, level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, kSecondsOfPatience * 1000);
}

bool was_ended_by_peer(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  return error == 0 || error == ECONNRESET || error == EPIPE;
}

}  // namespace

class Probes::Target {
 public:
  Target(Loop& loop, const Endpoint& application, bool doubts_previous_run)
      : application_(application),
        previous_run_lapses_(doubts_previous_run ? Instant::max() : Instant()),
        socket_(loop),
        next_probe_(loop, [this](Instant now) { probe(now); }),
        patience_(loop, [this](Instant now) { on_silence(now); }) {
    if (doubts_previous_run) probe(Clock::now());
  }

  void want(const ProbeOrder& order) {
    period_ = order.period;
    if (order.answers_requests) request_answered_ = Clock::now();
    wanted_until_ = Clock::now() + 1s;
    if (!attempt_) next_probe_.set(std::max(caught_up_, began_ + period_));
  }

  Reading take_reading(Instant now) {
    Reading reading = prober_.take_reading(now);
    reading.application = application_;
    return reading;
  }

  [[nodiscard]] bool has_answered() const { return previous_run_lapses_ != Instant::max(); }
  [[nodiscard]] bool doubts_previous_run() const { return Clock::now() < previous_run_lapses_; }
  [[nodiscard]] bool is_deaf() const { return is_deaf_; }

 private:
  void probe(Instant now) {
    hang_up();
    began_ = now;
    silent_s_ = 0;
    prober_.on_probe(now);
    patience_.set(now + 1s);
    socket_.async_connect(to_asio<Tcp::endpoint>(application_),
                          attempt_.emplace().guard([this](boost::system::error_code error) {
                            if (error == asio::error::connection_refused) return on_answer();
                            if (!error) await_close();  // or its host may only be cut off
                          }));
  }

  void await_close() {
    is_connected_ = true;
    watch_host(socket_.native_handle());
    ::shutdown(socket_.native_handle(), SHUT_WR);
    socket_.async_wait(Tcp::socket::wait_read, attempt_->guard([this](auto) {
      is_connected_ = false;
      if (was_ended_by_peer(socket_.native_handle())) on_answer();
    }));
  }

  void hang_up() {
    attempt_.reset();
    socket_ = Tcp::socket(socket_.get_executor());
  }

  // A probe that has arrived is never replaced, since the next might reach a process that is not frozen.
  void on_silence(Instant now) {
    patience_.set(now + 1s);
    if (++silent_s_ < kSecondsOfPatience) return;
    if (now - request_answered_ > 1s && !std::exchange(is_deaf_, true))
      spdlog::warn("the application at {} is not reading, and gets no requests", application_.to_string());
    if (!is_connected_) probe(now);
  }

  void on_answer() {
    patience_.cancel();
    hang_up();
    if (std::exchange(is_deaf_, false))
      spdlog::warn("the application at {} is reading again", application_.to_string());
    caught_up_ = prober_.on_answer(Clock::now());
    previous_run_lapses_ = std::min(previous_run_lapses_, caught_up_ + kCoolingTime);
    if (caught_up_ < wanted_until_) next_probe_.set(std::max(caught_up_, began_ + period_));
  }

  Endpoint application_;
  Prober prober_;
  Instant previous_run_lapses_;
  Duration period_{};
  Instant wanted_until_;
  Instant began_;
  Instant caught_up_;
  Instant request_answered_;
  int silent_s_ = 0;
  bool is_deaf_ = false;
  bool is_connected_ = false;
  Tcp::socket socket_;
  Timer next_probe_;
  Timer patience_;
  std::optional<Lifetime> attempt_;
};

Probes::Probes(Loop& loop) : loop_(loop) {}
Probes::~Probes() = default;

void Probes::set_applications(const std::vector<Endpoint>& applications) {
  auto before = std::exchange(targets_, {});
  for (const Endpoint& application : applications) {
    targets_.insert(before.extract(application));
    if (auto& target = targets_[application]; !target)
      target = std::make_unique<Target>(loop_, application, !has_begun_);
  }
  has_begun_ = true;
}

void Probes::want(const std::vector<ProbeOrder>& orders) {
  for (const ProbeOrder& order : orders) {
    if (const auto found = targets_.find(order.application); found != targets_.end())
      found->second->want(order);
  }
}

std::vector<Reading> Probes::take_readings(Instant now) {
  std::vector<Reading> readings;
  for (const auto& [application, target] : targets_) {
    if (target->has_answered()) readings.push_back(target->take_reading(now));
  }
  return readings;
}

bool Probes::bars(const Endpoint& application) const {
  const auto found = targets_.find(application);
  return found != targets_.end() && (found->second->is_deaf() || found->second->doubts_previous_run());
}

bool Probes::doubts_previous_run() const {
  return std::ranges::any_of(targets_, [](const auto& entry) { return entry.second->doubts_previous_run(); });
}

}  // namespace seawall::admission
