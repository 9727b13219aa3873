#include "proxy/crew.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/error.hpp"
#include "base/files.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kTickPeriod = 100ms;
constexpr Duration kPauseAfterDeath = 500ms;

// How long a worker may be silent before it is passed over, and before it is killed.
constexpr Duration kSuspectSilence = 2s;
constexpr Duration kSilenceOfStopped = 3s;
constexpr Duration kSilenceOfBusy = 15s;

/// By a signal or a debugger. One that computes, or waits for a core, a disk or a log's reader, will most
/// likely go on.
bool is_stopped(pid_t pid) {
  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid));
  const char state = stat.at(stat.rfind(')') + 2);
  return state == 'T' || state == 't';
}

}  // namespace

struct Crew::Member {
  Member(Crew& crew, WorkerId worker_id, Process worker, UniqueFd socket)
      : id(worker_id),
        process(std::move(worker)),
        channel(crew.poller_, std::move(socket),
                [&crew, this](std::string_view bytes) { crew.on_message(*this, bytes); }) {}

  void flush() {
    if (!std::exchange(has_news, false)) return;
    const std::string message = outbox.SerializeAsString();
    outbox.Clear();
    if (message.size() > (size_t{1} << 20)) outbox = {};  // Clear() keeps the memory for next time
    channel.send(message, std::exchange(sockets, {}));
  }

  [[nodiscard]] bool is_heard() const { return silence < kSuspectSilence; }

  WorkerId id;
  Process process;
  Channel channel;
  wire::ToWorker outbox;
  std::vector<UniqueFd> sockets;  // of the adoptions in the outbox
  bool has_news = false;
  bool is_killed = false;
  Duration silence{};  // counted in ticks, so that a pause of this process adds nothing
  absl::flat_hash_map<std::uint64_t, IpAddress> clients;
};

Crew::Crew(Loop& loop, std::vector<std::string> command, Size size, wire::Setup setup, Handlers handlers)
    : command_(std::move(command)),
      size_(size),
      budget_(DescriptorBudget::of_this_process()),
      setup_(std::move(setup)),
      handlers_(std::move(handlers)),
      loop_(loop),
      watch_(loop, poller_.fd(),
             [this] {
               poller_.poll({});
               bury_dead();
               flush();
             }),
      ticker_(loop, kTickPeriod, [this](Instant now) {
        end_stuck();
        keep_staffed(now);
      }) {
  while (members_.size() < size_.min_workers) hire();
}

Crew::~Crew() = default;

void Crew::hire() {
  std::array<int, 2> ends{};
  check_errno(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "make a worker's channel");
  UniqueFd ours(ends[0]);
  const UniqueFd theirs(ends[1]);
  Process process({.arguments = command_, .before_exec = [&] { dup2(theirs.get(), STDIN_FILENO); }});
  last_hired_ = last_hired_.next();
  auto member = std::make_unique<Member>(*this, last_hired_, std::move(process), std::move(ours));
  *outbox(*member).mutable_setup() = setup_;
  *outbox(*member).mutable_conditions() = conditions_;
  members_[last_hired_] = std::move(member);
}

void Crew::end_stuck() {
  for (const auto& [id, member] : members_) {
    member->silence += kTickPeriod;
    const pid_t pid = member->process.pid();
    if (member->silence < kSilenceOfStopped || member->is_killed) continue;
    if (member->silence < kSilenceOfBusy && !is_stopped(pid)) continue;
    spdlog::error("killing worker {}, which has been silent for {:.0f} s", pid, to_seconds(member->silence));
    member->is_killed = true;
    member->process.signal(SIGKILL);
  }
}

bool Crew::is_whole() const {
  return members_.size() >= size_.min_workers &&
         std::ranges::all_of(members_, [](const auto& entry) { return entry.second->is_heard(); });
}

void Crew::keep_staffed(Instant now) {
  const size_t places = members_.size() * budget_.clients;
  const bool nearly_full = places < size_.max_connections && connections_ > places - places / 8;
  if (now < hire_after_ || (members_.size() >= size_.min_workers && !nearly_full)) return;
  try {
    hire();
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
    hire_after_ = now + 5s;
  }
}

void Crew::on_message(Member& member, std::string_view bytes) {
  if (!inbox_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    member.process.signal(SIGKILL);
    return;
  }
  member.silence = {};
  handlers_.on_message(member.id, inbox_);
  for (const std::uint64_t connection : inbox_.closed_connections()) {
    if (member.clients.erase(connection) == 0) continue;
    --connections_;
    handlers_.on_closed(connection);
  }
  if (static_cast<size_t>(inbox_.counts_size()) != counters_.values.size()) return;
  std::ranges::transform(counters_.values, inbox_.counts(), counters_.values.begin(), std::plus());
}

void Crew::bury_dead() {
  for (auto entry = members_.begin(); entry != members_.end();) {
    if (entry->second->channel.is_open()) {
      ++entry;
      continue;
    }
    std::unique_ptr<Member> dead = std::move(entry->second);
    entry = members_.erase(entry);
    dead->process.signal(SIGKILL);
    spdlog::error("worker {} ended with status {}, and with it {} connections", dead->process.pid(),
                  dead->process.wait(), dead->clients.size());
    const WorkerId id = dead->id;
    const auto clients = std::move(dead->clients);
    dead.reset();  // closes the sockets that were still on their way to it
    ++deaths_;
    connections_ -= clients.size();
    hire_after_ = Clock::now() + kPauseAfterDeath;
    handlers_.on_death(id);
    for (const auto& [connection, address] : clients) handlers_.on_closed(connection);
  }
}

void Crew::reconfigure(Size size, wire::Setup setup) {
  flush();  // the sockets that are waiting belong to the services of the old setup
  size_ = size;
  setup_ = std::move(setup);
  for (const auto& [id, member] : members_) *outbox(*member).mutable_setup() = setup_;
}

void Crew::set_conditions(wire::Conditions conditions) {
  conditions.set_workers(members_.size());
  if (conditions.SerializeAsString() == conditions_.SerializeAsString()) return;
  conditions_ = std::move(conditions);
  for (const auto& [id, member] : members_) *outbox(*member).mutable_conditions() = conditions_;
}

void Crew::tell_of_backlog(const Endpoint& application) {
  for (const auto& [id, member] : members_)
    outbox(*member).add_backlogged_applications(application.to_string());
}

void Crew::tell_of_trial(const wire::BodyTrial& trial) {
  for (const auto& [id, member] : members_) *outbox(*member).add_body_trials() = trial;
}

void Crew::ban(const IpAddress& source) {
  for (const auto& [id, member] : members_) {
    outbox(*member).add_banned_addresses(source.bytes().data(), source.bytes().size());
  }
}

void Crew::evict(std::uint64_t connection, bool must_hurry) {
  for (const auto& [id, member] : members_) {
    if (!member->clients.contains(connection)) continue;
    must_hurry ? outbox(*member).add_hurried_connections(connection)
               : outbox(*member).add_evicted_connections(connection);
  }
}

size_t Crew::application_connections() const {
  return std::max(members_.size(), size_.min_workers) * budget_.applications;
}

// Sockets that wait for a worker count against this process's own limit, so only a few may.
bool Crew::can_take(const Member& member) const {
  const size_t may_wait = std::max<size_t>(budget_.clients / 2 / members_.size(), 1);
  return member.clients.size() < budget_.clients &&
         member.channel.queued_sockets() + member.sockets.size() < may_wait;
}

bool Crew::has_room() const {
  return connections_ < size_.max_connections &&
         std::ranges::any_of(members_, [&](const auto& entry) { return can_take(*entry.second); });
}

void Crew::adopt(std::uint64_t connection, const std::string& service, const IpAddress& client,
                 UniqueFd socket, bool is_exempt) {
  // In turn, not to the emptiest: a new worker would get every TLS handshake.
  Member* chosen = nullptr;
  auto entry = members_.upper_bound(last_dealt_);
  for (size_t i = 0; i < members_.size(); ++i, ++entry) {
    if (entry == members_.end()) entry = members_.begin();
    if (!can_take(*entry->second)) continue;
    chosen = entry->second.get();
    if (chosen->is_heard()) break;
  }
  if (chosen == nullptr) throw std::logic_error("a connection was adopted without room for it");
  last_dealt_ = chosen->id;
  wire::Adoption& adoption = *outbox(*chosen).add_adoptions();
  adoption.set_connection(connection);
  adoption.set_service(service);
  adoption.set_is_exempt(is_exempt);
  adoption.set_client_address(client.bytes().data(), client.bytes().size());
  // Should the worker die, its client must not take that for an orderly end.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  chosen->sockets.push_back(std::move(socket));
  chosen->clients.emplace(connection, client);
  ++connections_;
  if (chosen->sockets.size() == Channel::kMaxSockets) chosen->flush();
}

std::optional<WorkerId> Crew::next_worker() {
  auto entry = members_.upper_bound(last_named_);
  for (size_t i = 0; i < members_.size(); ++i, ++entry) {
    if (entry == members_.end()) entry = members_.begin();
    if (entry->second->is_heard()) return last_named_ = entry->first;
  }
  return std::nullopt;
}

std::optional<IpAddress> Crew::client_of(std::uint64_t connection) const {
  for (const auto& [id, member] : members_) {
    if (const auto found = member->clients.find(connection); found != member->clients.end())
      return found->second;
  }
  return std::nullopt;
}

wire::ToWorker* Crew::outbox(WorkerId id) {
  const auto found = members_.find(id);
  return found == members_.end() ? nullptr : &outbox(*found->second);
}

wire::ToWorker& Crew::outbox(Member& member) {
  member.has_news = true;
  if (!std::exchange(flush_posted_, true)) {
    post(loop_, lifetime_.guard([this] {
      flush_posted_ = false;
      flush();
    }));
  }
  return member.outbox;
}

void Crew::flush() {
  for (const auto& [id, member] : members_) member->flush();
}

std::vector<pid_t> Crew::pids() const {
  std::vector<pid_t> pids;
  pids.reserve(members_.size());
  for (const auto& [id, member] : members_) pids.push_back(member->process.pid());
  return pids;
}

std::vector<IpAddress> Crew::sample_clients(size_t count) const {
  std::vector<IpAddress> sample;
  for (const auto& [id, member] : members_) {
    // A hash table's first entries are as good as any.
    size_t wanted = member->clients.size() * count / std::max(connections_, count);
    for (auto entry = member->clients.begin(); wanted > 0; ++entry, --wanted) sample.push_back(entry->second);
  }
  return sample;
}

}  // namespace seawall::proxy
