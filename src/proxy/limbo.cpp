#include "proxy/limbo.hpp"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/tcp.hpp>
#include <deque>

#include "base/asio_address.hpp"

namespace seawall::proxy {
namespace {

using Tcp = asio::ip::tcp;

/// For an answer, before the application is barred. They are counted one by one, so that a
/// pause of this process is not blamed on it.
constexpr int kSecondsOfPatience = 3;
/// How long a request has been waiting when it gets a probe, if permits are short and if they are not.
constexpr Duration kSoon = 10ms;
constexpr Duration kLater = 250ms;
/// A probe speaks for requests that had this much of a start on it, and as much more as probes have lately
/// been delayed, up to a limit.
constexpr Duration kHeadStart = 3ms;
constexpr Duration kMostSlack = 15ms;
/// An application may get to a probe before the end of its backlog, so it is given a quarter as long again to
/// catch up. If it took longer than this, it must then answer another.
constexpr Duration kPrompt = 50ms;
constexpr Duration kLongestCatchingUp = 500ms;
/// Probes go on for this long after one has spoken for a request. It is just short of a permit's cooling.
constexpr Duration kProvisional = 950ms;
/// A process that stalls a probe is taken to have stopped up to this many times as long before it.
constexpr int kReach = 4;
/// No probe finds a frozen process that shares its accept queue with others. So a request that outlasts the
/// probes keeps its permit, unless the application has lately given such late answers. Long-polls look the
/// same, hence the limits: one for so many of a second's requests, and for so long.
constexpr Duration kLately = 10s;
constexpr size_t kRequestsPerOverdue = 12;
constexpr Duration kLongestOverdue = 60s;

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

struct Limbo::Entry {
  SharedPermit permit;  // null once it has been given up
  Instant written;
  Instant since;  // when it joined its present queue
  bool has_outlasted_probes = false;
};

class Limbo::Prober : public std::enable_shared_from_this<Prober> {
 public:
  Prober(Loop& loop, const Endpoint& application, const Permits& permits)
      : application_(application),
        permits_(permits),
        socket_(loop),
        next_probe_(loop, [this](Instant now) { probe_if_due(now); }),
        stall_(loop, [this](Instant now) { on_stall(now); }),
        patience_(loop, [this](Instant now) { on_silence(now); }),
        catching_up_(loop, [this](Instant now) { on_caught_up(now); }) {}

  ~Prober() {
    for (const Queue* queue : {&unread_, &provisional_, &overdue_}) {
      for (const auto& entry : *queue) entry->permit.reset();
    }
  }

  void doubt_previous_run(Duration cooling) {
    cooling_ = cooling;
    previous_run_lapses_ = Instant::max();
    probe(Clock::now());
  }

  Hold hold(SharedPermit permit) {
    const Instant now = Clock::now();
    permits_.presume_read(permit, false);
    if (now - second_began_ >= 1s) {
      last_second_ = std::exchange(this_second_, 0);
      second_began_ = now;
    }
    ++this_second_;
    Hold hold;
    hold.prober_ = weak_from_this();
    hold.entry_ = unread_.emplace_back(std::make_shared<Entry>(Entry{std::move(permit), now, now}));
    if (!attempt_) next_probe_.set_no_later_than(now + wait());
    return hold;
  }

  void on_request_answered(bool is_late) {
    request_answered_ = Clock::now();
    if (is_late) answers_late_until_ = request_answered_ + kLately;
  }

  [[nodiscard]] bool doubts_previous_run() const { return Clock::now() < previous_run_lapses_; }
  [[nodiscard]] bool is_deaf() const { return is_deaf_; }

 private:
  using Queue = std::deque<std::shared_ptr<Entry>>;

  [[nodiscard]] Duration wait() const { return permits_.are_short() ? kSoon : kLater; }

  void probe_if_due(Instant now) {
    if (attempt_) return;
    end_provisional(now);
    while (!unread_.empty() && !unread_.front()->permit) unread_.pop_front();
    Instant due = overdue_.empty() ? Instant::max() : overdue_.front()->since + kLongestOverdue;
    if (!unread_.empty()) due = std::min(due, unread_.front()->since + std::max(wait(), head_start()));
    if (!provisional_.empty()) due = std::min(due, began_ + kSoon);
    if (due == Instant::max()) return;
    due <= now ? probe(now) : next_probe_.set(due);
  }

  [[nodiscard]] Duration head_start() const { return kHeadStart + slack_; }

  void end_provisional(Instant now) {
    const auto is_awaited = [](const std::shared_ptr<Entry>& entry) { return entry.use_count() > 1; };
    for (const auto& entry : overdue_) {
      if (!is_awaited(entry) || entry->since + kLongestOverdue <= now) entry->permit.reset();
    }
    std::erase_if(overdue_, [](const auto& entry) { return !entry->permit; });
    const size_t most_overdue =
        now < answers_late_until_ ? 0 : std::max(last_second_, this_second_) / kRequestsPerOverdue;
    for (; !provisional_.empty(); provisional_.pop_front()) {
      Entry& entry = *provisional_.front();
      if (!entry.permit) continue;
      if (now < entry.since + kProvisional) break;
      entry.has_outlasted_probes = true;
      if (overdue_.size() < most_overdue && is_awaited(provisional_.front())) {
        permits_.presume_read(entry.permit, false);
        overdue_.push_back(provisional_.front());
      } else {
        entry.permit.reset();
      }
    }
  }

  void probe(Instant now) {
    hang_up();
    began_ = now;
    silent_s_ = 0;
    is_connected_ = false;
    patience_.set(now + 1s);
    stall_.set(now + fastest_ + kPrompt);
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

  // The probes before this one may have reached other processes.
  void on_stall(Instant now) {
    const Duration reach = kReach * (now - began_ - fastest_);
    for (; !provisional_.empty(); provisional_.pop_back()) {
      Entry& entry = *provisional_.back();
      if (reach < kProvisional && entry.written + reach < began_) return stall_.set(now + kPrompt);
      if (!entry.permit) continue;
      permits_.presume_read(entry.permit, false);
      entry.since = began_;
      unread_.push_front(provisional_.back());
    }
  }

  // A probe that has arrived is never replaced, since the next might reach a process that is not frozen.
  void on_silence(Instant now) {
    patience_.set(now + 1s);
    if (++silent_s_ < kSecondsOfPatience) return;
    if (now - request_answered_ > 1s && !std::exchange(is_deaf_, true))
      spdlog::warn("the application at {} is not reading, and gets no requests", application_.to_string());
    last_answered_.reset();
    if (!is_connected_) probe(now);
  }

  void on_answer() {
    patience_.cancel();
    const Instant now = Clock::now();
    if (now - began_ > fastest_ + kPrompt) on_stall(now);
    stall_.cancel();
    // The first creeps up, in case the application has moved away. The second forgets in a few hundred
    // probes.
    fastest_ = std::min(now - began_, fastest_ + fastest_ / 64 + 100us);
    slack_ = std::clamp(now - began_ - fastest_, slack_ - slack_ / 256, kMostSlack);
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
    for (; !unread_.empty() && unread_.front()->since + head_start() <= *proven; unread_.pop_front()) {
      Entry& entry = *unread_.front();
      if (!entry.permit) continue;
      // If another application may have the request, the permit cools only once both have let go.
      if (entry.permit.use_count() == 1) permits_.presume_read(entry.permit, true);
      entry.since = now;
      provisional_.push_back(unread_.front());
    }
    hang_up();
    probe_if_due(now);
  }

  Endpoint application_;
  const Permits& permits_;
  Queue unread_;
  Queue provisional_;
  Queue overdue_;
  Instant request_answered_;
  Instant answers_late_until_;
  Instant second_began_;
  size_t this_second_ = 0;  // requests
  size_t last_second_ = 0;
  Duration cooling_{};
  Instant previous_run_lapses_;
  bool is_deaf_ = false;

  Instant began_;  // of the probe that is under way
  int silent_s_ = 0;
  bool is_connected_ = false;
  Duration took_{};
  Duration fastest_{};  // of recent probes
  Duration slack_{};
  std::optional<Instant> last_answered_;  // when the one before it began
  Tcp::socket socket_;
  Timer next_probe_;
  Timer stall_;
  Timer patience_;
  Timer catching_up_;
  std::optional<Lifetime> attempt_;
};

void Limbo::Hold::release() {
  const auto prober = std::exchange(prober_, {}).lock();
  if (!prober) return;
  prober->on_request_answered(entry_->has_outlasted_probes);
  entry_->permit.reset();
}

SharedPermit Limbo::Hold::take_back() const {
  return entry_ ? std::move(entry_->permit) : nullptr;
}

Limbo::Limbo(Loop& loop, const wire::Setup& setup, Duration cooling, Permits permits)
    : loop_(loop), permits_(std::move(permits)) {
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
        prober = std::make_shared<Prober>(loop_, application, permits_);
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
