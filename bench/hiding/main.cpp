// What it costs one core to search answers that name no origin, which nearly all are.
#include "base/error.hpp"
#include "base/random.hpp"
#include "bench/figures.hpp"
#include "proxy/hiding/body_masker.hpp"
#include "tests/proxy_support/coder.hpp"

namespace seawall::bench {
namespace {

using namespace proxy;

/// A list of charges, with the amounts, dates, identifiers and addresses that slow a search down.
std::string charges(size_t bytes) {
  Random random(1);
  std::string text;
  while (text.size() < bytes) {
    text += fmt::format(
        R"({{"id":"ch_{:x}","object":"charge","amount":"{}.{:02}","currency":"eur","created":"2027-01-{:02}T10:20:{:02}.123Z",)"
        R"("request":"{:08x}-{:04x}-4{:03x}-8333-444455556666","ip_address":"81.2.{}.{}","status":"succeeded",)"
        R"("description":"Order {} of the winter catalogue","receipt":"https://pay.example/r/{:x}"}},)",
        random(), random.below(900), random.below(100), 1 + random.below(28), random.below(60),
        random() >> 32, random.below(65536), random.below(4096), random.below(256), random.below(256),
        random.below(99999), random());
  }
  return text.substr(0, bytes);
}

/// The least of five turns, in seconds for each answer.
double time_answer(const Hider& hider, std::string_view coding, const std::string& text) {
  const Head request{.method = "GET", .target = "/", .fields = {{"Host", "pay.example"}}};
  const Viewer viewer{.request = request};
  Head head{.status = 200,
            .fields = {{"Content-Type", "application/json"},
                       {"Content-Encoding", std::string(coding)},
                       {"Date", "Wed, 06 Jan 2027 10:20:01 GMT"},
                       {"Cache-Control", "no-store"},
                       {"Request-Id", "req_8f14e45fceea167a"},
                       {"Server", "nginx/1.22.1"}}};
  const std::string body = test::coded(coding, text);
  const size_t rounds = (size_t{10} << 20) / text.size();
  double least = 1;
  for (int turn = 0; turn < 5; ++turn) {
    const double began = thread_cpu_seconds();
    for (size_t round = 0; round < rounds; ++round) {
      TextMasker field_masker(hider, viewer);
      for (Field& field : head.fields) {
        field_masker.mask(field.name, true);
        field_masker.mask(field.value, true);
      }
      BodyMasker masker(hider, viewer, head);
      masker.output().reserve(body.size());  // as the relay does when the length is stated
      for (size_t at = 0; at < body.size(); at += 16384) {
        masker.add(body.substr(at, 16384), at + 16384 >= body.size());
        while (masker.step() == BodyMasker::Step::went_on) continue;
      }
      if (masker.output() != body) throw Error("a clean answer was changed");
    }
    least = std::min(least, (thread_cpu_seconds() - began) / static_cast<double>(rounds));
  }
  return least;
}

void run() {
  const Hider hider({.known = {IpAddress::from_v4(0x0a140117)}});
  Figures figures;
  figures.at_most("hiding, µs for a 600 B answer", 1e6 * time_answer(hider, "identity", charges(600)), 2);
  figures.at_most("hiding, µs for a 600 B answer in gzip", 1e6 * time_answer(hider, "gzip", charges(600)),
                  10);
  const std::string text = charges(256 << 10);
  for (const std::string_view coding : {"identity", "gzip", "br", "zstd"}) {
    figures.at_least(fmt::format("hiding, MB/s of JSON in {}", coding),
                     1e-6 * static_cast<double>(text.size()) / time_answer(hider, coding, text),
                     coding == "identity" ? 1250 : 125);  // 10 and 1 Gbit/s
  }
  figures.print();
}

}  // namespace
}  // namespace seawall::bench

int main() {
  seawall::bench::run();
}
