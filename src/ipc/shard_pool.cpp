#include "ipc/shard_pool.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>

#include "base/error.hpp"
#include "base/files.hpp"

namespace seawall::ipc {
namespace {

/// So that a shard that cannot start does not fill the log.
constexpr Duration kLeastTimeBetweenStarts = 500ms;
constexpr Duration kHeartbeatPeriod = 500ms;
constexpr Duration kReapingPeriod = 2ms;

// How long a shard may be silent before it is reported, and before it is killed.
constexpr Duration kSuspectSilence = 2s;
constexpr Duration kSilenceOfStopped = 3s;
constexpr Duration kSilenceOfBusy = 15s;
/// All shards start at once, perhaps on few cores.
constexpr Duration kSilenceOfStarting = 60s;

/// By a signal or a debugger. One that computes, or waits for a core, a disk or a log's reader, will most
/// likely go on.
bool is_stopped(pid_t pid) {
  const std::string stat = read_file(fmt::format("/proc/{}/stat", pid));
  const char state = stat.at(stat.rfind(')') + 2);
  return state == 'T' || state == 't';
}

/// glibc's allocator took a tenth of a shard's time (journal/decisions/proxy/a-requests-own-cost.md). Only
/// shards get another, since the other daemons' memory limits rest on glibc's. The address sanitizer must
/// keep its own.
std::vector<std::string> shard_environment() {
  if (__has_feature(address_sanitizer)) return {};
  const char* others = std::getenv("LD_PRELOAD");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  return {fmt::format("LD_PRELOAD={} libtcmalloc_minimal.so.4", others != nullptr ? others : "")};
}

pid_t supervisor;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables): for a signal's handler

/// The supervisor's death sends SIGCONT, which a stopped process gets too. The alarm then kills a shard
/// however stuck it is.
void limit_life_as_orphan() {
  supervisor = ::getppid();
  std::signal(SIGCONT, [](int) {
    if (::getppid() != supervisor) ::alarm(kLongestOrphanhood / 1s);
  });
}

}  // namespace

struct ShardPool::Slot {
  Slot(ShardPool& pool, size_t index)
      : id{static_cast<std::uint32_t>(index)},
        timer(pool.loop_, [&pool, this](Instant now) { pool.tend(*this, now); }) {}

  ShardId id;
  Instant started;
  std::optional<Process> process;
  std::optional<Channel> channel;
  bool is_ready = false;
  bool is_killed = false;
  Duration silence{};  // counted in ticks, so that a pause of the supervisor adds nothing
  Timer timer;         // set while it has no process, or a dying one
};

ShardPool::ShardPool(Loop& loop, std::vector<std::string> command, size_t size)
    : loop_(loop),
      command_(std::move(command)),
      heartbeats_(loop, kHeartbeatPeriod, [this](Instant) { send_heartbeats(); }) {
  for (size_t index = 0; index < size; ++index)
    slots_.emplace_back(std::make_unique<Slot>(*this, index))->timer.set(Clock::now());
}

ShardPool::~ShardPool() {
  for (const auto& slot : slots_) {
    if (slot->process) slot->process->signal(SIGKILL);  // all first, so that they end side by side
  }
}

void ShardPool::tend(Slot& slot, Instant now) {
  if (slot.process) {
    const std::optional<int> status = slot.process->poll();
    if (!status) return slot.timer.set(now + kReapingPeriod);
    spdlog::error("shard {} ended with status {}, and its connections with it", slot.id.index, *status);
    slot.process.reset();
    slot.channel.reset();
    ++deaths_;
    for (const ShardHandler& handler : exit_handlers_) handler(slot.id);
  }
  if (slot.id.generation > 0 && now < slot.started + kLeastTimeBetweenStarts)
    return slot.timer.set(slot.started + kLeastTimeBetweenStarts);
  try {
    start(slot, now);
  } catch (const Error& error) {
    spdlog::error("shard {}: {}", slot.id.index, error.what());
    slot.process ? slot.process->signal(SIGKILL) : slot.timer.set(now + 1s);
  }
}

void ShardPool::start(Slot& slot, Instant now) {
  auto [ours, theirs] = make_socket_pair();
  slot.process.emplace(Command{.arguments = command_,
                               .environment = shard_environment(),
                               .parent_death_signal = SIGCONT,
                               .before_exec = [end = theirs.get()] { ::dup2(end, STDIN_FILENO); }});
  ++slot.id.generation;
  slot.started = now;
  slot.silence = {};
  slot.is_killed = false;
  Channel& channel = slot.channel.emplace(loop_, std::move(ours), [&slot] {
    slot.is_ready = false;
    slot.process->signal(SIGKILL);
    slot.timer.set(Clock::now());
  });
  for (size_t subject = 0; subject < handlers_.size(); ++subject) {
    channel.on_receive(static_cast<Subject>(subject), [this, &slot, subject](Message& message) {
      slot.is_ready |= message.subject == Subject::heartbeat;
      slot.silence = {};
      if (handlers_[subject]) handlers_[subject](slot.id.index, message);
    });
  }
  for (const ShardHandler& handler : start_handlers_) handler(slot.id);
  channel.send(Subject::heartbeat, {});
  channel.flush();
}

void ShardPool::send_heartbeats() {
  for (const auto& slot : slots_) {
    if (!slot->channel || slot->is_killed) continue;
    const Duration silence = std::exchange(slot->silence, slot->silence + kHeartbeatPeriod);
    if (silence > 0s) slot->channel->send(Subject::heartbeat, {});  // a busy shard needs none
    if (silence < kSilenceOfStopped) continue;
    const bool may_wait = has_requests_(slot->id.index) || !is_stopped(slot->process->pid());
    if (may_wait && silence < (slot->is_ready ? kSilenceOfBusy : kSilenceOfStarting)) continue;
    spdlog::error("killing shard {}, which has been silent for {:.0f} s", slot->id.index,
                  to_seconds(silence));
    slot->is_killed = true;
    slot->process->signal(SIGKILL);
  }
}

void ShardPool::on_receive(Subject subject, Handler handler) {
  handlers_.at(static_cast<size_t>(subject)) = std::move(handler);
}

void ShardPool::send(size_t index, Subject subject, std::string_view bytes,
                     const std::vector<int>& descriptors) {
  if (auto& channel = slots_.at(index)->channel) channel->send(subject, bytes, descriptors);
}

void ShardPool::broadcast(Subject subject, std::string_view bytes) {
  for (size_t index = 0; index < size(); ++index) send(index, subject, bytes);
}

void ShardPool::flush() {
  for (const auto& slot : slots_) {
    if (slot->channel) slot->channel->flush();
  }
}

ShardId ShardPool::id(size_t index) const {
  return slots_.at(index)->id;
}

bool ShardPool::is_ready(size_t index) const {
  return slots_.at(index)->is_ready;
}

size_t ShardPool::ready_count() const {
  return std::ranges::count(slots_, true, &Slot::is_ready);
}

bool ShardPool::all_answer() const {
  return std::ranges::all_of(
      slots_, [](const auto& slot) { return slot->is_ready && slot->silence <= kSuspectSilence; });
}

pid_t ShardPool::pid(size_t index) const {
  const auto& process = slots_.at(index)->process;
  return process ? process->pid() : -1;
}

size_t ShardPool::backlog_bytes(size_t index) const {
  const auto& channel = slots_.at(index)->channel;
  return channel ? channel->backlog_bytes() : 0;
}

std::unique_ptr<Channel> open_channel(Loop& loop, UniqueFd socket) {
  limit_life_as_orphan();
  auto channel = std::make_unique<Channel>(loop, std::move(socket), [&loop] { loop.stop(); });
  channel->on_receive(Subject::heartbeat,
                      [&self = *channel](Message&) { self.send(Subject::heartbeat, {}); });
  return channel;
}

}  // namespace seawall::ipc
