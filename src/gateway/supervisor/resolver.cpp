#include "gateway/supervisor/resolver.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "proxy/hiding/exposure.hpp"

namespace seawall::gateway {

std::set<IpAddress> look_up(const std::string& name) {
  boost::asio::io_context context;
  boost::asio::ip::tcp::resolver resolver(context);
  boost::system::error_code error;
  std::set<IpAddress> addresses;
  for (const auto& entry : resolver.resolve(name, "", error))
    addresses.insert(from_asio(entry.endpoint()).address);
  if (addresses.empty()) throw Error("cannot resolve {}: {}", name, error.message());
  return addresses;
}

void require_outside(const std::vector<Prefix>& announced, const std::string& name,
                     const std::set<IpAddress>& addresses) {
  for (const IpAddress& address : addresses) {
    if (std::ranges::any_of(announced, [&](const Prefix& prefix) { return prefix.contains(address); }))
      throw Error("{} resolves to {}, one of the mesh's own addresses", name, address.to_string());
  }
}

std::string to_string(const std::set<IpAddress>& addresses) {
  std::vector<std::string> texts(addresses.size());
  std::ranges::transform(addresses, texts.begin(), &IpAddress::to_string);
  return fmt::to_string(fmt::join(texts, ", "));
}

void Resolver::configure(const config::MeshConfig& mesh, config::NodeId gateway, Instant now) {
  origin_ = *mesh.find_origin(mesh.find_gateway(gateway)->origin);
  announced_ = mesh.prefixes;
  std::map<std::string, bool> wanted;
  for (const config::Origin& each : mesh.origins) {
    for (const auto& [service, applications] : each.applications) {
      for (const config::Application& application : applications) {
        if (const auto* name = std::get_if<std::string>(&application.host))
          wanted[*name] |= each.name == origin_.name;
      }
    }
  }
  std::erase_if(names_, [&](const auto& entry) { return !wanted.contains(entry.first); });
  for (const auto& [text, is_own] : wanted) {
    Name& name = names_[text];
    name.is_own = is_own;
    name.due = now;
    if (is_own) std::erase_if(name.addresses, std::bind_front(proxy::exposes, std::cref(origin_)));
  }
}

bool Resolver::poll(Instant now) {
  bool changed = false;
  for (auto& [text, name] : names_) {
    if (name.answer.valid() && name.answer.wait_for(0s) == std::future_status::ready)
      changed |= collect(text, name);
    if (!name.answer.valid() && now >= name.due) {
      name.due = now + kPeriod;
      std::packaged_task<std::set<IpAddress>(const std::string&)> task(look_up_);
      name.answer = task.get_future();
      std::thread(std::move(task), text).detach();
    }
    for (const IpAddress& address : name.addresses) last_seen_[address] = now;
    for (const IpAddress& address : name.left_out) last_seen_[address] = now;
  }
  const size_t forgotten =
      std::erase_if(last_seen_, [&](const auto& seen) { return now - seen.second > kMemory; });
  return changed || forgotten > 0;
}

bool Resolver::collect(const std::string& text, Name& name) {
  std::set<IpAddress> found;
  try {
    found = name.answer.get();
    require_outside(announced_, text, found);
  } catch (const std::exception& error) {
    const std::optional<bool> resolved = std::exchange(name.resolves, false);
    if (resolved != false && name.is_own)
      spdlog::warn("{}; keeping its {} known addresses", error.what(), name.addresses.size());
    return !resolved.has_value();
  }
  name.resolves = true;
  const bool leaves_others_out = leave_out_exposed(text, name, found);
  if (found.empty() || found == name.addresses) return leaves_others_out;
  name.addresses = std::move(found);
  spdlog::info("{} is at {}", text, to_string(name.addresses));
  return true;
}

bool Resolver::leave_out_exposed(const std::string& text, Name& name, std::set<IpAddress>& found) const {
  const std::set<IpAddress> before = std::exchange(name.left_out, {});
  for (const IpAddress& address : found) {
    if (!name.is_own || !proxy::exposes(origin_, address)) continue;
    name.left_out.insert(address);
    if (before.contains(address)) continue;
    spdlog::warn("{} has the public address {}, which gets no requests. {}", text, address.to_string(),
                 proxy::explain_exposure(address));
  }
  for (const IpAddress& address : name.left_out) found.erase(address);
  return name.left_out != before;
}

bool Resolver::is_starting(const config::Application& application) const {
  const auto* name = std::get_if<std::string>(&application.host);
  return name != nullptr && names_.contains(*name) && !names_.at(*name).resolves.has_value();
}

std::set<IpAddress> Resolver::addresses(const config::Application& application) const {
  if (const auto* address = std::get_if<IpAddress>(&application.host)) return {*address};
  const auto found = names_.find(std::get<std::string>(application.host));
  return found == names_.end() ? std::set<IpAddress>() : found->second.addresses;
}

std::vector<IpAddress> Resolver::recent() const {
  std::vector<IpAddress> all;
  all.reserve(last_seen_.size());
  for (const auto& [address, seen] : last_seen_) all.push_back(address);
  return all;
}

}  // namespace seawall::gateway
