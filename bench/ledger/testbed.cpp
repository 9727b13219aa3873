#include "bench/ledger/testbed.hpp"

#include "bench/figures.hpp"

namespace seawall::bench {
namespace {

http::Json call(node::Node& node, const std::string& method, const std::string& path,
                const std::string& fields = {}) {
  std::promise<std::string> body;
  post(node.loop(), [&] {
    node.api().dispatch({.method = method, .path = path, .body = fields, .may_write = true},
                        [&](const http::Response& response) { body.set_value(response.body); });
  });
  return http::Json::parse(body.get_future().get());
}

bool is_ready(node::Node& node) {
  std::promise<bool> ready;
  post(node.loop(), [&] { ready.set_value(node.status()["lacks"].empty()); });
  return ready.get_future().get();
}

}  // namespace

Gateway::Gateway(const node::Directories& directories)
    : node(config::Role::gateway, directories), ledger_(node, {}), thread_([this] { node.run(); }) {}

std::future<Result> Gateway::offer(const Load& load) {
  std::future<Result> result = done_.emplace().get_future();
  post(node.loop(), [=, this] {
    load_ = load;
    sent_ = 0;
    start_ = Clock::now();
    result_ = {.loop_cpu_s = -thread_cpu_seconds()};
    ticker_.emplace(node.loop(), 250us, [this](Instant now) {
      const double due = std::min<double>(load_.count, to_seconds(now - start_) * load_.rps);
      for (; sent_ < due && sent_ - result_.waits_ms.size() < load_.most_open; ++sent_)
        send(sent_, start_ + from_seconds(sent_ / load_.rps));
    });
  });
  return result;
}

void Gateway::end_load() {
  post(node.loop(), [this] {
    load_.count = sent_;
    finish_if_done();
  });
}

void Gateway::send(std::uint64_t number, Instant due) {
  const std::string key = load_.prefix + std::to_string(number);
  ledger_.claim(payment(key), [=, this](ledger::Decision decision) {
    result_.waits_ms.push_back(to_milliseconds(Clock::now() - due));
    if (decision.claim) {
      decision.claim->mark_sent();
      decision.claim->complete(load_.answer_for(key));
    } else {
      result_.refused.push_back(number);
    }
    finish_if_done();
  });
}

void Gateway::finish_if_done() {
  if (result_.waits_ms.size() < load_.count) return;
  ticker_.reset();
  result_.seconds = to_seconds(Clock::now() - start_);
  result_.loop_cpu_s += thread_cpu_seconds();
  std::exchange(done_, std::nullopt)->set_value(std::move(result_));
}

ledger::Decision Gateway::retry(const std::string& key) {
  const auto decided = std::make_shared<std::promise<ledger::Decision>>();
  post(node.loop(), [=, this] {
    ledger_.claim(payment(key), [decided](ledger::Decision decision) {
      decision.claim.reset();
      decided->set_value(std::move(decision));
    });
  });
  return decided->get_future().get();
}

Testbed::Testbed(int width, const Path& second_disk)
    : width_(width),
      files_({.sites = 1,
              .origins = kOrigins,
              .gateways_per_origin = width,
              .extra_toml = fmt::format("[ledger]\nretention_s = 86400\nanswer_retention_s = {}\n",
                                        kAnswerRetention / 1s)}),
      description_(read_file(files_.directories("controller-0").config / "mesh.toml")),
      gateways_(kOrigins * width) {
  if (!second_disk.empty()) second_disk_.emplace(second_disk);
  start_all();
}

void Testbed::start_all() {
  node::Directories controller = files_.directories("controller-0");
  controller.state = memory_.path() / "controller";
  for (int index = 0; index < kOrigins * width_; ++index) start(index);
  controller_.emplace(controller);
  await_rest(kOrigins * width_, 10min);
}

void Testbed::stop_all() {
  controller_.reset();
  for (auto& gateway : gateways_) gateway.reset();
}

node::Directories Testbed::directories(int index) const {
  node::Directories directories = files_.directories(fmt::format("gateway-{}", index));
  if (index >= 2 * width_) directories.state = memory_.path() / std::to_string(index);
  if (index == 1 && second_disk_) directories.state = second_disk_->path() / "1";
  return directories;
}

void Testbed::start(int index, bool with_empty_disk) {
  if (with_empty_disk) std::filesystem::remove_all(directories(index).state);
  gateways_.at(index) = std::make_unique<Gateway>(directories(index));
}

void Testbed::set_listed(std::string_view name, bool listed) {
  std::string text = description_;
  const size_t from = text.rfind("[[", text.find(fmt::format("name = '{}'", name)));
  size_t end = text.find("[[", from + 2);
  for (int gateway = 0; gateway < width_ && name.starts_with("origin"); ++gateway)
    end = text.find("[[", end + 2);
  if (!listed) text.erase(from, end - from);
  const auto reload = [&](node::Node& node) {
    write_file(node.directories().config / "mesh.toml", text);
    call(node, "POST", "/v1/reload");
  };
  for (const auto& gateway : gateways_) {
    if (gateway) reload(gateway->node);
  }
  reload(controller_->node);
}

void Testbed::set_retired(std::string_view origin, bool retired) {
  const http::Json result =
      call(controller_->node, "POST", retired ? "/v1/ledger/retire" : "/v1/ledger/reinstate",
           http::Json{{"origin", origin}}.dump());
  if (result.contains("error")) throw Error("{}", result["error"].dump());
}

void Testbed::await_rest(int voters, Duration limit) {
  const auto has_all = [](const auto& gateway) { return !gateway || is_ready(gateway->node); };
  // A node that has just been killed takes a moment to be missed.
  for (Instant start = Clock::now(), restless = start; Clock::now() - restless < 1500ms;) {
    if (Clock::now() - start > limit) throw Error("the voters did not come to rest");
    std::this_thread::sleep_for(100ms);
    const http::Json ledger = call(controller_->node, "GET", "/v1/ledger");
    const auto votes = [](const http::Json& voter) { return voter["voting"] == true; };
    if (ledger.value("moving_ranges", 1) > 0 || !std::ranges::all_of(gateways_, has_all) ||
        std::ranges::count_if(ledger["voters"], votes) != voters)
      restless = Clock::now();
  }
}

}  // namespace seawall::bench
