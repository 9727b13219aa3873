#include "site/backhaul_guard.hpp"

#include <linux/rtnetlink.h>
#include <spdlog/spdlog.h>

#include "base/process.hpp"

namespace seawall::site {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr const char* kScriptName = "backhaul.nft";

Backhaul backhaul_of(const node::Node& node) {
  return {node.config(), *node.config().find_machine(node.self().id)};
}

void run_script(const Path& file, const std::string& script) {
  write_file(file, script, 0600);
  run_checked({{"nft", "-f", file}});
}

void log_if_new(std::string& last_error, const std::string& error) {
  if (std::exchange(last_error, error) != error && !error.empty()) spdlog::error("{}", error);
}

}  // namespace

BackhaulGuard::BackhaulGuard(node::Node& node)
    : node_(node),
      changes_(NETLINK_ROUTE, {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR, RTNLGRP_IPV4_ROUTE,
                               RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV4_RULE, RTNLGRP_IPV6_RULE, RTNLGRP_NEXTHOP}),
      threads_(node.loop(), 2),
      ticker_(node.loop(), kPeriod, [this](Instant) { follow_kernel(); }) {
  follow_config();
  // A new gateway must be hidden before it is dialled. If another check then refuses the reload, its address
  // merely stays hidden.
  node.before_reload([this] {
    const std::scoped_lock lock(mutex_);
    is_stale_ = true;
    install(backhaul_of(node_));
  });
  node.on_reload([this] { follow_config(); });
  node.add_need("the nftables rules that keep the mesh's addresses off its uplinks",
                [this] { return kernel_error_.empty(); });
}

void BackhaulGuard::follow_config() {
  const std::scoped_lock lock(mutex_);
  install(backhaul_.emplace(backhaul_of(node_)));
}

void BackhaulGuard::follow_kernel() {
  if (std::exchange(is_following_, true)) return;
  threads_.run(
      [this] {
        const std::scoped_lock lock(mutex_);
        if (!has_backhaul_rules()) installed_.script.clear();
        is_stale_ |= changes_.has_news() || installed_.script.empty();
        if (is_stale_) install(*backhaul_);
        is_stale_ = false;
        return installed_.script;
      },
      [this](const Outcome<std::string>& script) {
        is_following_ = false;
        log_if_new(kernel_error_, script.error);
        if (script.value) save(*script.value);
      });
}

void BackhaulGuard::install(const Backhaul& backhaul) {
  BackhaulRules rules = make_rules(backhaul);
  if (rules.script != installed_.script) run_script(node_.directories().runtime / kScriptName, rules.script);
  for (const IpAddress& address : rules.cut_off) {
    if (installed_.cut_off.contains(address)) continue;
    spdlog::error("sending nothing to {}: its route may lead outside; add a route over the backhaul",
                  address.to_string());
  }
  installed_ = std::move(rules);
}

void BackhaulGuard::save(const std::string& script) {
  if (script == saved_ || std::exchange(is_saving_, true)) return;
  threads_.run(
      [file = node_.directories().state / kScriptName, script] {
        write_file(file, script, 0600);
        return script;
      },
      [this](const Outcome<std::string>& written) {
        is_saving_ = false;
        log_if_new(disk_error_, written.error);
        saved_ = written.value.value_or("");
      });
}

void extend_backhaul_rules(const node::Node& node) {
  run_script(node.directories().runtime / "understudy.nft", make_rules(backhaul_of(node)).elements);
}

}  // namespace seawall::site
