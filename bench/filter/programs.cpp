// Program costs in XDP. "Net" is less the cost of replaying the same frames into an empty program.
#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include "bench/filter/ipv6_workload.hpp"
#include "bench/filter/parts.hpp"
#include "bench/filter/rivals.hpp"
#include "filter/kernel/test_run.hpp"
#include "filter/kernel/xdp_filter.hpp"
#include "tests/filter/example_site.hpp"

namespace seawall::bench {
namespace {

using filter::Verdict;

constexpr uint32_t kFramesCheckedSingly = 20'000;
/// The net cost of a lookup is a fraction of the replay's, and so is noisy.
constexpr int kRoundsForSmallCosts = 11;

/// Times `program`, and checks that `counted` grows by `expected` each time.
Contender net_cost(const std::string& name, const Rivals& rivals, int program,
                   std::function<uint64_t()> counted, uint64_t expected) {
  return {name, [=, &rivals] {
            const uint64_t before = counted();
            const double cost = rivals.replay(program) - rivals.replay(rivals.program("empty"));
            expect_count("frames that " + name + " picked out", counted() - before, expected);
            return cost;
          }};
}

Contender net_cost(const std::string& name, const Rivals& rivals, const char* program, uint32_t action,
                   uint64_t expected) {
  return net_cost(
      name, rivals, rivals.program(program), [&rivals, action] { return rivals.counted(action); }, expected);
}

Contender net_cost(const std::string& name, const Rivals& rivals, const filter::XdpFilter& ours,
                   uint64_t answers) {
  return net_cost(
      name, rivals, ours.program(), [&ours] { return ours.counters(0)[Verdict::syn_answered].packets; },
      answers);
}

void check_singly(int program, const Flood& flood) {
  for (uint32_t i = 0; i < kFramesCheckedSingly; ++i) {
    const Slot& slot = flood.frames[i];
    const filter::TestRun run = filter::test_run(program, {slot.bytes, slot.size});
    const bool is_sound = run.action == XDP_TX && packet::checksums_hold(packet::ip_of_frame(run.frame));
    if (is_sound != flood.is_answered[i]) throw Error("wrong answer to frame {}", i);
  }
}

void measure_whole_filter(Workload& workload, Rivals& rivals, Figures& figures) {
  filter::XdpFilter ours(kFullSize);
  workload.fill(ours.tables());
  rivals.change_trie(workload.rules());
  rivals.add_flows(workload.flows());
  const Flood flood = workload.flood(kMissionMix);
  rivals.load(flood.frames);
  check_singly(ours.program(), flood);
  check_singly(rivals.program("usual_filter"), flood);

  const auto our_churn = keep_changing([&](auto changes) { commit(ours.tables(), changes); });
  const auto their_churn = keep_changing([&](auto changes) { rivals.change_trie(changes); });
  const auto costs =
      compare({net_cost("Seawall", rivals, ours, flood.answers),
               net_cost("kernel trie, hash and cookies", rivals, "usual_filter", XDP_TX, flood.answers)},
              "ns");
  figures.at_most("filter in XDP, mission mix, net ns a packet", costs[0], 100);
  figures.at_least("filter in XDP, times the kernel's trie, hash map and cookies", costs[1] / costs[0], 10);
}

/// xdp-tools' own program for IP addresses, as Debian ships it.
class XdpToolsFilter {
 public:
  explicit XdpToolsFilter(std::span<const rules::Change> blocked) {
    const char* path = "/usr/lib/x86_64-linux-gnu/bpf/xdpfilt_alw_ip.o";
    object_.reset(bpf_object__open(path));
    if (!object_) throw Error("cannot read {}: install xdp-tools", path);
    bpf_map* map = nullptr;
    bpf_object__for_each_map(map, object_.get()) bpf_map__set_pin_path(map, nullptr);
    bpf_program__set_flags(bpf_object__next_program(object_.get(), nullptr), BPF_F_XDP_HAS_FRAGS);
    check_errno(bpf_object__load(object_.get()), "load xdp-filter");

    constexpr uint64_t kMatchesSource = 1;
    const std::vector<uint64_t> flags(libbpf_num_possible_cpus(), kMatchesSource);
    for (const rules::Change& change : blocked) {
      check_errno(
          bpf_map_update_elem(bpf_object__find_map_fd_by_name(object_.get(), "filter_ipv4"),
                              change.rule.match.source.address().bytes().data(), flags.data(), BPF_ANY),
          "add an address to xdp-filter");
    }
  }

  [[nodiscard]] int program() const {
    return bpf_program__fd(bpf_object__next_program(object_.get(), nullptr));
  }

  [[nodiscard]] uint64_t dropped() const {
    std::vector<filter::Tally> processors(libbpf_num_possible_cpus());
    const uint32_t action = XDP_DROP;
    bpf_map_lookup_elem(bpf_object__find_map_fd_by_name(object_.get(), "xdp_stats_map"), &action,
                        processors.data());
    filter::Tally sum;
    for (const filter::Tally& processor : processors) sum += processor;
    return sum.packets;
  }

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_{nullptr, bpf_object__close};
};

void measure_rule_lookup(Rivals& rivals, Figures& figures) {
  Random random(secret_number());
  std::vector<rules::Change> blocked(10'000);
  for (rules::Change& change : blocked)
    change.rule.match.source = {IpAddress::from_v4(draw_source(random) - 1), 32};
  commit(rivals.tables(), blocked);
  const XdpToolsFilter theirs(blocked);

  for (const double share : {0.1, 0.9}) {
    std::vector<Slot> frames;
    uint64_t drops = 0;
    for (uint32_t i = 0; i < kFrames; ++i) {
      const bool is_blocked = random.chance(share);
      drops += is_blocked ? 1 : 0;
      const uint32_t source = is_blocked
                                  ? blocked[random.below(blocked.size())].rule.match.source.address().v4()
                                  : draw_source(random);
      frames.push_back(
          slot_of(filter::example::framed(packet::build_udp({source, filter::example::kService}, 1, 1, {}))));
    }
    rivals.load(frames);
    const auto costs =
        compare({net_cost("Seawall's rule tables", rivals, "our_rules", XDP_DROP, drops),
                 net_cost(
                     "xdp-filter", rivals, theirs.program(), [&] { return theirs.dropped(); }, drops)},
                "ns", kRoundsForSmallCosts);
    figures.at_least(
        fmt::format("lookup in 10,000 addresses, {:.0f}% blocked, times xdp-filter", share * 100),
        costs[1] / costs[0], 2);
  }
}

void measure_cookies(Workload& workload, Rivals& rivals, Figures& figures) {
  filter::XdpFilter ours({.flows = 1});
  Workload::open(ours.tables());
  const Flood flood = workload.flood({.syn = 1}, false);
  rivals.load(flood.frames);
  check_singly(rivals.program("our_cookies"), flood);
  const auto costs = compare({net_cost("Seawall's cookie", rivals, "our_cookies", XDP_TX, kFrames),
                              net_cost("the kernel's cookie", rivals, "kernel_cookies", XDP_TX, kFrames),
                              net_cost("Seawall's whole filter", rivals, ours, kFrames)},
                             "ns");
  figures.at_least("SYN answered, times the same program on the kernel's cookie helper", costs[1] / costs[0],
                   2);
}

/// Nanoseconds for a read whose address depends on the last.
double chase(std::span<filter::Line> lines) {
  constexpr int kReads = 1 << 21;
  Random random(1, "chase");
  for (size_t i = 0; i < lines.size(); ++i) lines[i].words[0] = i;
  for (size_t i = lines.size() - 1; i > 0; --i) std::swap(lines[i].words[0], lines[random.below(i)].words[0]);
  uint64_t next = 0;
  return 1e3 / rate_of(kReads, [&] {
           for (int i = 0; i < kReads; ++i) next = filter::load(lines[next].words[0]);
         });
}

}  // namespace

void measure_roofline(Workload& workload, Figures& /*figures*/) {
  constexpr std::array kKibibytes = {16U, 512U, 2048U, 7680U};  // the last is the atlas and sketches
  constexpr uint32_t kLinesInKibibyte = 1024 / sizeof(filter::Line);
  Rivals rivals(1);
  rivals.load(workload.flood(kMissionMix).frames);
  const filter::Mapping huge(16 << 20);
  std::vector<Contender> reads;
  std::vector<Contender> chains;
  for (const uint32_t size : kKibibytes) {
    const filter::Region table = {0, size * kLinesInKibibyte};
    reads.push_back({fmt::format("one read in {} KiB for each TCP frame", size), [&, table] {
                       rivals.tables().state().geometry.deferred_syns = table;
                       return rivals.replay(rivals.program("one_read")) -
                              rivals.replay(rivals.program("empty"));
                     }});
    chains.push_back({fmt::format("a chain in {} KiB of a BPF map", size),
                      [&, table] { return chase(rivals.tables().memory().lines(table)); }});
    chains.push_back(
        {"the same on huge pages", [&, table] { return chase(huge.as<filter::Line>().first(table.count)); }});
  }
  compare(reads, "ns");
  compare(chains, "ns");
}

void measure_families(Workload& workload, Figures& figures) {
  filter::TableSizes sizes = kFullSize;
  sizes.ipv6 = true;
  std::array<Rivals, 2> replays = {Rivals(1), Rivals(1)};
  filter::XdpFilter ipv4(sizes);
  filter::XdpFilter ipv6(sizes);
  Ipv6Workload counterpart(secret_number());
  workload.fill(ipv4.tables());
  counterpart.fill(ipv6.tables());
  const std::array floods = {workload.flood(kMissionMix), counterpart.flood(kMissionMix)};
  for (const size_t family : {0, 1}) {
    replays[family].load(floods[family].frames);
    check_singly((family == 0 ? ipv4 : ipv6).program(), floods[family]);
  }
  const auto churn = keep_changing([&](auto changes) { commit(ipv4.tables(), changes); });
  const auto ipv6_churn = keep_changing([&](auto changes) { commit(ipv6.tables(), changes); }, true);
  const auto costs = compare({net_cost("IPv4", replays[0], ipv4, floods[0].answers),
                              net_cost("IPv6", replays[1], ipv6, floods[1].answers)},
                             "ns", kRoundsForSmallCosts);
  figures.at_most("filter in XDP, mission mix, IPv6 as a multiple of IPv4", costs[1] / costs[0], 1.5);
}

void measure_programs(Workload& workload, Figures& figures) {
  Rivals rivals(kFullSize.flows);
  measure_whole_filter(workload, rivals, figures);
  measure_rule_lookup(rivals, figures);
  measure_cookies(workload, rivals, figures);
}

}  // namespace seawall::bench
