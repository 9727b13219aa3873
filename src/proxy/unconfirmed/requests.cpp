#include "proxy/unconfirmed/requests.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <fstream>

#include "base/asio_address.hpp"
#include "proxy/io/keepalive.hpp"

namespace seawall::proxy {
namespace {

using Tcp = asio::ip::tcp;

/// For an answer, before the application is barred. They are counted one by one, so that a
/// pause of this process is not blamed on it.
constexpr int kSecondsOfPatience = 3;
/// Between probes. An application may get to a probe before the end of its backlog, so it has caught up only
/// once it has answered the next one too.
constexpr Duration kRest = 500ms;
constexpr Duration kNotableWait = 200ms;
constexpr Duration kUntilShardsKnow = 300ms;
/// For shards to send the requests that they had begun when an application was removed.
constexpr Duration kAfterRemoval = 5s;
/// A removed application that has taken no connection for so long is taken to be gone.
constexpr Duration kLongestAbsence = 5min;

bool was_ended_by_peer(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  return error == 0 || error == ECONNRESET || error == EPIPE;
}

}  // namespace

class UnconfirmedRequests::Prober {
 public:
  Prober(Loop& loop, const Endpoint& application)
      : application_(application),
        socket_(loop),
        next_probe_(loop, [this](Instant now) { probe(now); }),
        patience_(loop, [this](Instant now) { on_second_of_silence(now); }) {}

  void doubt_previous_run(Duration cooling) {
    cooling_ = cooling;
    previous_run_lapses_ = Instant::max();
    probe_soon();
  }

  void trust_previous_run() { previous_run_lapses_ = {}; }

  void hold(SharedPermit permit) {
    held_.emplace_back(std::move(permit), Clock::now());
    probe_soon();
  }

  void probe_soon() {
    if (!attempt_) next_probe_.set_no_later_than(std::max(Clock::now(), answered_ + kRest));
  }

  void set_listed(bool is_listed) {
    removed_ = is_listed ? Instant::max() : std::min(removed_, Clock::now());
  }

  [[nodiscard]] bool is_listed() const { return removed_ == Instant::max(); }

  /// `is_in_use` if requests whose permits are held elsewhere may lie unread there.
  [[nodiscard]] bool is_finished(bool is_in_use, Instant now) const {
    if (is_listed() || now - removed_ < kAfterRemoval) return false;
    return (held_.empty() && !is_in_use && !doubts_previous_run()) || absent_for_ >= kLongestAbsence;
  }

  void set_last_read(Instant read) { request_read_ = read; }

  /// Whether it has been barred for so long that no shard still sends to it.
  [[nodiscard]] bool is_passed_over() const {
    return doubts_previous_run() || (is_deaf_ && Clock::now() - deaf_since_ > kUntilShardsKnow);
  }

  void list_held(WeakPermits& permits) const {
    for (const Held& held : held_) permits.insert(held.permit);
  }

  [[nodiscard]] bool doubts_previous_run() const { return Clock::now() < previous_run_lapses_; }
  [[nodiscard]] bool is_deaf() const { return is_deaf_; }
  [[nodiscard]] bool is_backlogged() const { return attempt_ && Clock::now() - began_ >= kNotableWait; }

 private:
  struct Held {
    SharedPermit permit;
    Instant since;
  };

  void probe(Instant now) {
    hang_up();
    began_ = now;
    silent_s_ = 0;
    is_connected_ = false;
    patience_.set(now + 1s);
    const auto peer = to_asio<Tcp::endpoint>(application_);
    if (boost::system::error_code error; !socket_.open(peer.protocol(), error))
      socket_.set_option(Tcp::socket::reuse_address(true));  // a FarEnd may need the port
    socket_.async_connect(peer, attempt_.emplace().guard([this](boost::system::error_code error) {
      if (error == asio::error::connection_refused) return on_answer();
      if (!error) await_close();  // or its host may only be cut off
    }));
  }

  void await_close() {
    is_connected_ = true;
    watch_host(socket_.native_handle(), kSecondsOfPatience * 1s);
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
  void on_second_of_silence(Instant now) {
    patience_.set(now + 1s);
    absent_for_ = is_connected_ ? 0s : absent_for_ + 1s;
    if (++silent_s_ < kSecondsOfPatience) return;
    if (now - request_read_ > 1s && !std::exchange(is_deaf_, true)) {
      deaf_since_ = now;
      spdlog::warn("the application at {} is not reading, and gets no requests", application_.to_string());
    }
    last_answered_.reset();
    if (!is_connected_) probe(now);
  }

  void on_answer() {
    patience_.cancel();
    hang_up();
    answered_ = Clock::now();
    absent_for_ = {};
    if (std::exchange(is_deaf_, false))
      spdlog::warn("the application at {} is reading again", application_.to_string());
    if (const std::optional<Instant> caught_up = std::exchange(last_answered_, began_)) {
      previous_run_lapses_ = std::min(previous_run_lapses_, answered_ + cooling_);
      while (!held_.empty() && held_.front().since <= *caught_up) held_.pop_front();
    }
    if (!held_.empty() || previous_run_lapses_ == Instant::max()) probe_soon();
  }

  Endpoint application_;
  Instant removed_ = Clock::now();
  Duration absent_for_{};
  std::deque<Held> held_;
  Instant request_read_;
  Duration cooling_{};
  Instant previous_run_lapses_;
  bool is_deaf_ = false;
  Instant deaf_since_;

  Instant began_;  // of the probe that is under way
  int silent_s_ = 0;
  bool is_connected_ = false;
  Instant answered_;
  std::optional<Instant> last_answered_;  // when that probe began
  Tcp::socket socket_;
  Timer next_probe_;
  Timer patience_;
  std::optional<Lifetime> attempt_;
};

UnconfirmedRequests::UnconfirmedRequests(Loop& loop, const wire::Setup& setup, Duration cooling,
                                         std::optional<Path> record, const std::vector<Path>& orphans,
                                         const std::vector<Endpoint>& watched)
    : loop_(loop),
      record_(std::move(record)),
      orphans_(loop, [this](const Endpoint& peer) { return probers_.contains(peer); }, orphans) {
  std::ifstream lines(record_.value_or(Path()));
  size_t count = 0;
  for (std::string application; lines >> application >> count;)
    left_unread_[Endpoint::parse(application).value_or(Endpoint())] = count;
  for (const Endpoint& application : watched) watch(application);
  for (const Endpoint& application : orphans_.applications()) watch(application);
  reconfigure(setup);
  for (const auto& [application, prober] : probers_) prober->doubt_previous_run(cooling);
}

UnconfirmedRequests::~UnconfirmedRequests() = default;

void UnconfirmedRequests::reconfigure(const wire::Setup& setup) {
  std::set<Endpoint> listed;
  for (const wire::Service& service : setup.services()) {
    if (service.has_passthrough()) continue;  // a probe expects an HTTP server
    for (const std::string& text : service.applications()) listed.insert(Endpoint::parse(text).value());
  }
  for (const Endpoint& application : listed) watch(application);
  for (const auto& [application, prober] : probers_) prober->set_listed(listed.contains(application));
}

UnconfirmedRequests::Prober& UnconfirmedRequests::watch(const Endpoint& application) {
  std::unique_ptr<Prober>& prober = probers_[application];
  if (!prober) prober = std::make_unique<Prober>(loop_, application);
  return *prober;
}

UnconfirmedRequests::Prober* UnconfirmedRequests::find(const Endpoint& application) const {
  const auto found = probers_.find(application);
  return found == probers_.end() ? nullptr : found->second.get();
}

void UnconfirmedRequests::hold(SharedPermit permit, const Endpoint& application,
                               const std::optional<Endpoint>& own_end) {
  if (own_end) orphans_.hold_for({*own_end, application}, permit);
  watch(application).hold(std::move(permit));
}

void UnconfirmedRequests::hold_orphaned(const SharedPermit& permit,
                                        const std::function<bool(const Endpoint&)>& may_have_it) {
  orphans_.hold(permit);
  for (const auto& [application, prober] : probers_) {
    if (may_have_it(application)) prober->hold(permit);
  }
}

void UnconfirmedRequests::inherit(const std::vector<SharedPermit>& permits) {
  for (const SharedPermit& permit : permits) orphans_.hold(permit);
  size_t next = 0;  // barred applications have different requests, and so hold different permits
  for (const auto& [application, prober] : probers_) {
    const auto most = left_unread_.find(application);
    const size_t count = std::min(most == left_unread_.end() ? SIZE_MAX : most->second, permits.size());
    for (size_t held = 0; held < count; ++held) prober->hold(permits[next++ % permits.size()]);
  }
}

void UnconfirmedRequests::trust_previous_run() {
  for (const auto& [application, prober] : probers_) {
    if (!left_unread_.contains(application)) prober->trust_previous_run();
  }
}

void UnconfirmedRequests::inherit_from_earlier_boot(const std::vector<SharedPermit>& permits,
                                                    Orphans::Connections connections) {
  knows_earlier_boot_ = true;
  orphans_.await(std::move(connections));
  for (const Endpoint& application : orphans_.applications()) watch(application);
  const std::vector<SharedPermit> orphaned = orphans_.held();
  const std::set<SharedPermit> held(orphaned.begin(), orphaned.end());
  for (const SharedPermit& permit : permits) {
    if (!held.contains(permit)) orphans_.hold(permit);
    for (const auto& [application, prober] : probers_) prober->hold(permit);
  }
}

void UnconfirmedRequests::review(const std::function<Traffic(const Endpoint&)>& traffic_at) {
  const std::set<Endpoint> with_orphans = orphans_.applications();
  std::erase_if(probers_, [&](const auto& entry) {
    const auto& [application, prober] = entry;
    if (prober->is_listed()) return false;
    const bool has_orphans = with_orphans.contains(application);
    if (has_orphans) prober->probe_soon();  // to notice if its host is gone
    return prober->is_finished(
        has_orphans || orphans_.has_yet_to_look() || traffic_at(application).unread > 0, Clock::now());
  });
  std::string lines;
  on_record_.clear();
  for (const auto& [application, prober] : probers_) {
    const Traffic traffic = traffic_at(application);
    prober->set_last_read(traffic.last_read);
    if (!prober->is_passed_over()) continue;
    on_record_.insert(application);
    const std::vector<SharedPermit> orphaned = orphans_.held();
    WeakPermits held(orphaned.begin(), orphaned.end());
    prober->list_held(held);
    lines += fmt::format("{} {}\n", application.to_string(), traffic.unread + held.size());
  }
  if (record_) write_record(lines);
}

void UnconfirmedRequests::write_record(const std::string& lines) {
  if (std::exchange(recorded_, lines) == lines) return;
  try {
    write_file(*record_, lines);
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
    unlink(record_->c_str());  // the next run then suspects every application
  }
}

void UnconfirmedRequests::on_silence(const Endpoint& application) {
  if (Prober* prober = find(application)) prober->probe_soon();
}

bool UnconfirmedRequests::bars(const Endpoint& application) const {
  const Prober* prober = find(application);
  return prober != nullptr &&
         (prober->is_deaf() || prober->doubts_previous_run() || on_record_.contains(application));
}

std::vector<Endpoint> UnconfirmedRequests::watched() const {
  std::vector<Endpoint> applications;
  applications.reserve(probers_.size());
  for (const auto& [application, prober] : probers_) applications.push_back(application);
  return applications;
}

std::vector<Endpoint> UnconfirmedRequests::backlogged() const {
  std::vector<Endpoint> applications;
  for (const auto& [application, prober] : probers_) {
    if (prober->is_backlogged()) applications.push_back(application);
  }
  return applications;
}

bool UnconfirmedRequests::doubts_previous_run() const {
  return !knows_earlier_boot_ && std::ranges::any_of(probers_, [&](const auto& entry) {
    return entry.second->is_listed() && entry.second->doubts_previous_run() &&
           !left_unread_.contains(entry.first);
  });
}

}  // namespace seawall::proxy
