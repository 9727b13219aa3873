#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/random.hpp"
#include "ipc/bulletin.hpp"
#include "ipc/shard_pool.hpp"
#include "ipc/shared_memory.hpp"
#include "tests/support/paths.hpp"

namespace seawall::ipc {
namespace {

using testing::ElementsAre;

bool run_until(Loop& loop, const std::function<bool()>& done) {
  for (const Instant end = Clock::now() + 60s; !done() && Clock::now() < end;) loop.run_one_for(10ms);
  return done();
}

class Channels : public testing::Test {
 protected:
  Channels() {
    std::array<int, 2> ends{};
    ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    sender.emplace(loop, UniqueFd(ends[0]), [] {});
    receiver.emplace(loop, UniqueFd(ends[1]), [this] { heard.emplace_back("closed"); });
    receiver->on_receive(Subject::proxy, [this](const Message& message) { heard.push_back(message.bytes); });
  }

  Loop loop;
  std::optional<Channel> sender;
  std::optional<Channel> receiver;
  std::vector<std::string> heard;
};

TEST_F(Channels, MessagesOfAnySizeArriveInOrderAndNeverBlockTheSender) {
  Random random(1);
  std::vector<std::string> sent;
  for (int i = 0; i < 300; ++i) {
    sender->send(Subject::proxy, sent.emplace_back(random.below(2 << (i % 20)), static_cast<char>(i)));
    if (i % 7 == 0) sender->flush();
  }
  EXPECT_GT(sender->backlog_bytes(), 0);
  ASSERT_TRUE(run_until(loop, [&] { return heard.size() == sent.size(); }));
  EXPECT_TRUE(heard == sent);
}

TEST_F(Channels, AnAwaitedMessageBringsItsDescriptorAndTheOthersFollowBeforeTheClose) {
  const SharedMemory memory(4096);
  sender->send(Subject::proxy, "first");
  sender->send(Subject::admission, "table", {memory.fd()});
  sender->send(Subject::proxy, "second");
  sender->flush();
  sender.reset();
  const SharedMemory view(std::move(receiver->await(Subject::admission).descriptors.at(0)));
  memory.bytes()[7] = 42;
  EXPECT_EQ(view.bytes()[7], 42);
  EXPECT_EQ(::mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, view.fd(), 0), MAP_FAILED);
  ASSERT_TRUE(run_until(loop, [&] { return heard.size() == 3; }));
  EXPECT_THAT(heard, ElementsAre("first", "second", "closed"));
}

TEST(Bulletin, AReaderGetsWholeMessagesAndEachOnce) {
  const SharedMemory memory(1 << 16);
  const std::jthread writer([&](const std::stop_token& stop) {
    Bulletin bulletin(memory.bytes());
    for (size_t number = 1; !stop.stop_requested(); ++number) {
      bulletin.post(std::to_string(number) +
                    std::string(number % 60'000, static_cast<char>('a' + number % 26)));
      std::this_thread::yield();
    }
  });
  Bulletin bulletin(memory.bytes());
  for (size_t last = 0, reads = 0; reads < 200; std::this_thread::yield()) {
    const auto message = bulletin.read_news();
    if (!message) continue;
    const size_t number = std::stoul(*message);
    ASSERT_GT(number, std::exchange(last, number));
    ASSERT_TRUE(*message ==
                std::to_string(number) + std::string(number % 60'000, static_cast<char>('a' + number % 26)));
    ++reads;
  }
}

class Pool : public testing::TestWithParam<int> {};

TEST_P(Pool, ReplacesOnlyTheShardThatDiedOrFroze) {
  Loop loop;
  ShardPool pool(loop, {test::program_path("test-echo-shard")}, 2);
  std::vector<std::string> events;
  pool.on_start([&](ShardId id) { pool.send(id.index, Subject::proxy, std::to_string(id.generation)); });
  pool.on_exit([&](ShardId id) { events.push_back(fmt::format("{} ended {}", id.index, id.generation)); });
  pool.on_receive(Subject::proxy, [&](size_t index, const Message& message) {
    events.push_back(fmt::format("{} began {}", index, message.bytes));
  });
  ASSERT_TRUE(run_until(loop, [&] { return pool.ready_count() == 2; }));
  events.clear();
  const pid_t other = pool.pid(0);
  ::kill(pool.pid(1), GetParam());
  ASSERT_TRUE(run_until(loop, [&] { return events.size() == 2; }));
  EXPECT_THAT(events, ElementsAre("1 ended 1", "1 began 2"));
  EXPECT_EQ(pool.pid(0), other);
  EXPECT_EQ(pool.deaths(), 1);
}

INSTANTIATE_TEST_SUITE_P(Signals, Pool, testing::Values(SIGKILL, SIGSTOP));

TEST(ShardPool, AShardThatIsSilentButNotStoppedOutlivesAFewSeconds) {
  Loop loop;
  ShardPool pool(loop, {test::program_path("test-echo-shard")}, 1);
  ASSERT_TRUE(run_until(loop, [&] { return pool.all_answer(); }));
  pool.send(0, Subject::flows, "hang");
  ASSERT_TRUE(run_until(loop, [&] { return !pool.all_answer(); }));
  const Instant end = Clock::now() + 3s;
  run_until(loop, [&] { return Clock::now() >= end; });
  EXPECT_EQ(pool.deaths(), 0);
}

}  // namespace
}  // namespace seawall::ipc
