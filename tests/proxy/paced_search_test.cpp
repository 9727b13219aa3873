#include "proxy/request/paced_search.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "proxy/h1/request.hpp"
#include "tests/proxy/no_admitter.hpp"

namespace seawall::proxy {
namespace {

TEST(PacedSearch, ABodyThatItsClientDoesNotTakeComesToWaitForItsTurn) {
  NoAdmitter admitter;
  Context context{admitter};
  Fiber fiber;
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const UniqueFd far_end(ends[1]);
  Stream client(context.poller, UniqueFd(ends[0]), nullptr);
  client.attach(&fiber);
  std::unique_ptr<Lookahead> no_lookahead;
  H1Request request(context, fiber, client, IpAddress::from_v4(1), no_lookahead);
  const Hider hider{{.known = {*IpAddress::parse("10.0.0.40")}}};
  const Head asked{.method = "GET", .fields = {{"Host", "a"}}};
  const Head head{.status = 200, .fields = {{"Content-Type", "text/plain"}}};
  const Viewer viewer{true, asked, ""};
  BodyMasker body(hider, viewer, head);
  PacedSearch search(fiber, request);
  const auto search_much = [](PacedSearch& paced, BodyMasker& masker) -> Task<> {
    while (masker.input_bytes() < size_t{256} << 20) {
      masker.add(std::string(16384, ','), false);
      while (co_await paced.step(masker, true, 0) == BodyMasker::Step::went_on) continue;
      masker.output().clear();
    }
  };
  Task<> task = search_much(search, body);
  task.start();
  while (context.poller.has_queue()) context.poller.poll({});
  EXPECT_NE(context.pacer.next(), Fiber::kNever);
}

}  // namespace
}  // namespace seawall::proxy
