#include "gateway/supervisor/resolver.hpp"

#include <fmt/ranges.h>
#include <netdb.h>
#include <resolv.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "proxy/hiding/exposure.hpp"

namespace seawall::gateway {
namespace {

using Tcp = boost::asio::ip::tcp;

/// For one family, or for both.
std::set<IpAddress> query(const std::string& name, std::optional<Tcp> family) {
  boost::asio::io_context context;
  Tcp::resolver resolver(context);
  boost::system::error_code error;
  std::set<IpAddress> addresses;
  for (const auto& entry :
       family ? resolver.resolve(*family, name, "", error) : resolver.resolve(name, "", error))
    addresses.insert(from_asio(entry.endpoint()).address);
  if (error && error != boost::asio::error::host_not_found)
    throw Error("cannot resolve {}: {}", name, error.message());
  return addresses;
}

// The C library gives the verdict of the last source in nsswitch.conf. One that follows `dns`, such as
// `myhostname`, makes a name server's failure look like a denial.
void require_name_server(const std::string& name) {
  std::array<unsigned char, NS_PACKETSZ> answer{};
  if (res_search(name.c_str(), ns_c_in, ns_t_a, answer.data(), answer.size()) < 0 && h_errno == TRY_AGAIN)
    throw Error("cannot resolve {}: the name server fails", name);
}

void require_any(const std::string& name, const std::set<IpAddress>& addresses) {
  if (addresses.empty()) throw Error("cannot resolve {}: it has no address", name);
}

}  // namespace

// The C library reports success if the query for either family succeeds.
std::set<IpAddress> look_up_again(const std::string& name, const std::set<IpAddress>& known) {
  std::set<IpAddress> found = query(name, std::nullopt);
  for (const Tcp family : {Tcp::v4(), Tcp::v6()}) {
    const auto is_of_family = [&](const IpAddress& address) {
      return address.is_v4() == (family == Tcp::v4());
    };
    if (std::ranges::any_of(found, is_of_family) || std::ranges::none_of(known, is_of_family)) continue;
    try {
      found.merge(query(name, family));
    } catch (const Error&) {
      if (found.empty()) throw;
      std::ranges::copy_if(known, std::inserter(found, found.end()), is_of_family);
    }
  }
  if (found.empty() && !known.empty()) require_name_server(name);
  return found;
}

std::set<IpAddress> look_up(const std::string& name) {
  std::set<IpAddress> addresses = query(name, std::nullopt);
  require_any(name, addresses);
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

void Resolver::restore(const Names& names) {
  for (const auto& [text, addresses] : names) names_[text] = {.is_tried = true, .addresses = addresses};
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
    warn_of_exposed(text, name);
  }
}

bool Resolver::poll(Instant now) {
  bool changed = false;
  for (auto& [text, name] : names_) {
    if (name.answer.valid() && name.answer.wait_for(0s) == std::future_status::ready) {
      changed |= collect(text, name, now);
      changed |= !std::exchange(name.is_tried, true);
    }
    // A look-up that hangs does not repeat the denial.
    const bool is_denied = name.denied_since && !name.answer.valid();
    if (is_denied && now - *name.denied_since >= kLongestDenial && !name.addresses.empty()) {
      if (name.is_own) spdlog::warn("{} is no longer at {}", text, to_string(name.addresses));
      name.addresses.clear();
      changed = true;
    }
    if (!name.answer.valid() && now >= name.due) {
      name.due = now + kPeriod;
      std::packaged_task<std::set<IpAddress>()> task(std::bind_front(look_up_, text, name.addresses));
      name.answer = task.get_future();
      std::thread(std::move(task)).detach();
    }
  }
  return changed;
}

bool Resolver::collect(const std::string& text, Name& name, Instant now) {
  const std::optional<Instant> denied_since = std::exchange(name.denied_since, std::nullopt);
  std::optional<std::set<IpAddress>> found;
  try {
    found = name.answer.get();
    require_any(text, *found);
    require_outside(announced_, text, *found);
  } catch (const std::exception& error) {
    if (found) name.denied_since = denied_since.value_or(now);
    if (!std::exchange(name.is_failing, true) && name.is_own)
      spdlog::warn("{}; keeping its {} known addresses for now", error.what(), name.addresses.size());
    return false;
  }
  name.is_failing = false;
  if (found == name.addresses) return false;
  name.addresses = std::move(*found);
  spdlog::info("{} is at {}", text, to_string(name.addresses));
  warn_of_exposed(text, name);
  return true;
}

void Resolver::warn_of_exposed(const std::string& text, const Name& name) const {
  for (const IpAddress& address : name.addresses) {
    if (!name.is_own || !proxy::exposes(origin_, address)) continue;
    spdlog::warn("{} has the public address {}, which gets no requests. {}", text, address.to_string(),
                 proxy::explain_exposure(address));
  }
}

void Resolver::await_first(Instant deadline) const {
  for (const auto& [text, name] : names_) {
    if (!name.is_tried && name.answer.valid()) name.answer.wait_for(deadline - Clock::now());
  }
}

bool Resolver::is_starting(const config::Application& application) const {
  const auto* name = std::get_if<std::string>(&application.host);
  return name != nullptr && names_.contains(*name) && !names_.at(*name).is_tried;
}

bool Resolver::has_tried_all() const {
  return std::ranges::all_of(names_, [](const auto& entry) { return entry.second.is_tried; });
}

std::set<IpAddress> Resolver::addresses(const config::Application& application) const {
  if (const auto* address = std::get_if<IpAddress>(&application.host)) return {*address};
  const auto found = names_.find(std::get<std::string>(application.host));
  if (found == names_.end()) return {};
  std::set<IpAddress> usable = found->second.addresses;
  if (found->second.is_own) std::erase_if(usable, std::bind_front(proxy::exposes, std::cref(origin_)));
  return usable;
}

Resolver::Names Resolver::names() const {
  Names all;
  for (const auto& [text, name] : names_) {
    if (name.is_tried) all[text] = name.addresses;
  }
  return all;
}

}  // namespace seawall::gateway
