// Any frame through the filter and the packet parsers. Beyond not crashing, the two must agree: what the
// filter forwards parses as the flow that it named, and what it answers is sound and no longer than the
// question.
#include <cstdlib>

#include "filter/native_filter.hpp"
#include "tests/filter/example_site.hpp"

namespace {

using namespace seawall;
using namespace seawall::filter;

void require(bool condition) {
  if (!condition) std::abort();
}

NativeFilter& example_filter() {
  static NativeFilter filter({.flows = 100, .rules = {100, 100}, .ipv6 = true});
  static const bool ready = [] {
    Tables& tables = filter.tables();
    const config::MeshConfig mesh = example::mesh();
    tables.configure(mesh, mesh.sites[0].machines[0], example::kMaxPacketBytes);
    example::open(tables);
    tables.alive_until(Instant::max());
    const Prefix everyone = *Prefix::parse("0.0.0.0/0");
    tables.rules().stage(std::array<rules::Change, 5>{{
        {{{*Prefix::parse("::/0"), {.source_port = {0, 53}}}, rules::Action::count}},
        {{{*Prefix::parse("3fff:1::/33"), {.ttl = {0, 9}}}, rules::Action::drop}},
        {{{everyone, {.source_port = {0, 53}}}, rules::Action::count}},
        {{{*Prefix::parse("128.0.0.0/2"), {.ttl = {0, 9}}}, rules::Action::drop}},
        {{{*Prefix::parse("198.51.0.0/17"), {.length = {100, 200}}}, rules::Action::limit, 10}},
    }});
    tables.rules().commit({1});
    return tables.add_flow(example::kFlow) && tables.add_flow(example::kFlow6);
  }();
  require(ready);
  return filter;
}

void check_answer(ByteView question, ByteView answer) {
  const auto syn = packet::parse_tcp(packet::ip_of_frame(question));
  const auto reply = packet::parse_tcp(packet::ip_of_frame(answer));
  require(syn && reply && answer.size() <= question.size());
  require(packet::checksums_hold(packet::ip_of_frame(answer)));
  require(reply->outbound_flow() == syn->inbound_flow() && reply->acknowledgement == syn->sequence + 1);
  require(Cookie(reply->sequence).holds(example::kKeys, syn->inbound_flow(), syn->sequence));
  require(!reply->options.timestamps || syn->options.timestamps);
  require(!reply->options.window_scale || syn->options.window_scale);
  require(!reply->options.sack_permitted || syn->options.sack_permitted);
}

/// The shortcut for the usual options must read what the loop reads.
void check_shortcut(Bytes options) {
  const uint32_t size = std::min<size_t>(options.size(), 40);
  if (Offer offer; read_usual_offer(frame_of(options), 0, size, offer)) {
    require(offer.bits() == read_offer(frame_of(options), 0, size).bits());
  }
}

void judge(const Bytes& original) {
  constexpr size_t kOptionsOffset = 54;
  if (original.size() > kOptionsOffset) check_shortcut({original.begin() + kOptionsOffset, original.end()});
  static Instant now;
  Bytes frame = original;
  const Judgement judged = example_filter().run(frame, now += 1ms);
  if (is_answered(judged.verdict)) return check_answer(original, judged.output);
  require(frame == original);
  if (judged.verdict == Verdict::too_big) {
    require(packet::parse_too_big(judged.output).value().flow == judged.flow);
  } else if (is_forwarded(judged.verdict)) {
    require(packet::parse_tcp(judged.output).value().inbound_flow() == judged.flow);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Bytes input(data, data + size);
  judge(input);

  // Laid over good frames, short inputs reach past the checks of addresses and cookies.
  static const std::array kGood = {example::framed(example::syn()),
                                   example::framed(example::final_ack()),
                                   example::too_big_about(example::kFlow),
                                   example::framed(example::syn(example::kFlow6)),
                                   example::framed(example::final_ack(example::kFlow6)),
                                   example::too_big_about(example::kFlow6)};
  for (Bytes frame : kGood) {
    frame.resize(std::max(frame.size(), size));
    for (size_t i = 0; i < size; ++i) frame[i] ^= data[i];
    judge(frame);
  }

  packet::set_checksums(input);
  require(!packet::parse_ip(input) || packet::checksums_hold(input));
  return 0;
}
