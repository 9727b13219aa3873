// The example site's filter, natively or in the kernel, behind one face, so that a test runs against both.
#pragma once

#include <gmock/gmock.h>

#include <memory>

#include "filter/kernel/ring.hpp"
#include "filter/kernel/xdp_filter.hpp"
#include "filter/native_filter.hpp"
#include "tests/filter/example_site.hpp"

namespace seawall::filter {

enum class Engine : uint8_t { native, xdp };

inline std::ostream& operator<<(std::ostream& out, Verdict verdict) {
  return out << name_of(verdict);
}

struct Fate {
  Verdict verdict;
  Bytes output;  ///< The IP packet that was sent back or forwarded.
  Bytes frame;   ///< The whole frame of an answer.
};

class Rig {
 public:
  explicit Rig(Engine engine, rules::Capacity capacity = {2000, 500});

  Tables& tables() { return native_ ? native_->tables() : xdp_->tables(); }
  XdpFilter& xdp() { return *xdp_; }
  void configure(const config::MeshConfig& mesh);
  /// Stages and commits.
  void apply(const std::vector<rules::Change>& changes);

  Fate send(Bytes frame);
  Verdict verdict(const Bytes& frame) { return send(frame).verdict; }
  Verdict verdict(const packet::TcpPacket& tcp) { return verdict(example::framed(tcp)); }

  /// The native filter's clock. The kernel has its own.
  Instant now = Clock::now();
  /// The last dropped packet of which the kernel's filter gave the daemon a copy.
  Bytes shown;

 private:
  Fate send_natively(Bytes frame);
  Fate send_to_kernel(const Bytes& frame);

  std::unique_ptr<NativeFilter> native_;
  std::unique_ptr<XdpFilter> xdp_;
  std::unique_ptr<Ring> ring_;
  LinkCounters counted_;
  Bytes forwarded_;
};

class BothEngines : public testing::TestWithParam<Engine> {
 protected:
  Rig rig{GetParam()};
};

#define ON_BOTH_ENGINES(Suite)                                                    \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::Values(Engine::native, Engine::xdp), \
                           [](const auto& test) { return test.param == Engine::native ? "native" : "xdp"; })

inline rules::Change rule_on(std::string_view source, rules::Action action, rules::Conditions conditions = {},
                             uint32_t rate_pps = 0) {
  return {.rule = {{*Prefix::parse(source), conditions}, action, rate_pps}};
}

}  // namespace seawall::filter
