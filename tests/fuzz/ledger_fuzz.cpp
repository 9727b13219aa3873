// A gateway's voter, owner and governor, and the controller's placement, while the others send them anything.
#include <fuzzer/FuzzedDataProvider.h>

#include "ledger/claim/verdict.hpp"
#include "ledger/health.hpp"
#include "ledger/membership/placement.hpp"
#include "tests/admission/governor.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"

using namespace seawall;
using namespace seawall::ledger;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static const Keyring keyring({});
  FuzzedDataProvider input(data, size);
  const config::MeshConfig config = mesh_of(1, 3, 30);
  Instant now{1h};

  FakeStore store;
  Voter voter({0}, 1, store, {.retention = 10s});
  voter.step({}, now);
  History history{{}, {term_of(1, {1, 2, 3}), term_of(2, {0, 1, 2})}};
  history.terms.back().members[0].run = voter.status().run;
  const Roster roster = roster_with(history);
  voter.step({{{0}, wrap(Kind::roster, roster)}}, now);

  Owner owner(1, {[](NodeId) { return true; }, [](NodeId, std::string_view) {}});
  owner.set_layout(Layout(roster));
  owner.claim(
      {.request = Request::claim}, "",
      [](Finding finding) { judge(finding, {}, "", keyring, [](auto) { return true; }); }, now);
  admission::Governor governor({0}, config, 1, now);

  while (input.remaining_bytes() > 0) {
    const NodeId from{input.ConsumeIntegralInRange(0U, 3U)};
    now += input.ConsumeIntegral<std::uint8_t>() * 10ms;
    const auto kind = static_cast<Kind>(input.ConsumeIntegralInRange(0, 8));
    const std::string bytes = input.ConsumeRandomLengthString();
    voter.step({{from, header_for(kind) + bytes}}, now);
    if (!voter.status().disk_error.empty()) std::abort();  // no message may spoil the disk

    std::string reply;
    put(reply, ReplyHead{{0, 1}, from.value + 1});
    if (kind == Kind::reply) owner.handle_reply(from, reply + bytes, now);
    if (const auto other = kind == Kind::roster ? parse<Roster>(bytes) : std::nullopt) {
      owner.set_layout(Layout(*other));
      place_ranges(*other, {.wish = roster_of(config), .healths = {{{0}, health_of(voter.status(), 0)}}});
    }
    if (const auto health = kind == Kind::health ? parse<Health>(bytes) : std::nullopt)
      place_ranges(roster, {.wish = roster_of(config), .healths = {{from, *health}}});
    std::ignore = keyring.open_note({}, bytes);
    if (const auto report = parse<admission::Report>(bytes))
      governor.supervisor.handle_report(from, *report, now);
    owner.tick(now);
    owner.flush();
    governor.tick(now);
  }
  return 0;
}
