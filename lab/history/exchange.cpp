// The receiver greets with the run's number, the sender gives its own number and its file's size and then the
// file, and the receiver confirms with a byte. After any failure the sender starts again.
#include "lab/history/exchange.hpp"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <set>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "lab/history/file.hpp"

namespace seawall::lab::history {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr size_t kChunkBytes = 256 << 10;

struct Offer {
  std::uint64_t machine = 0;
  std::uint64_t bytes = 0;
};

template <class T>
auto buffer_of(T& value) {
  return asio::buffer(&value, sizeof value);
}

class Exchanger {
 public:
  explicit Exchanger(const Exchange& exchange) : exchange_(exchange) {
    for (int other = 0; other < std::ssize(exchange.machines); ++other) {
      if (other != exchange.own && other < exchange.parts) to_send_.insert(other);
      if (other != exchange.own && exchange.own < exchange.parts) to_receive_.insert(other);
    }
  }

  std::vector<int> run(const std::function<void()>& make_files) {
    // While the files are being made, the kernel takes connections, which shows the others that this one
    // lives.
    asio::co_spawn(loop_, accept({loop_, endpoint_of(exchange_.own)}), asio::detached);
    make_files();
    const Instant began = Clock::now();
    std::vector<Instant> heard(exchange_.machines.size(), began);
    for (int other = 0; other < std::ssize(heard); ++other)
      asio::co_spawn(loop_, watch(other, heard[other]), asio::detached);
    for (const int part : to_send_) asio::co_spawn(loop_, keep_sending(part), asio::detached);

    std::vector<int> absent;
    while (!to_send_.empty() || !to_receive_.empty()) {
      loop_.run_for(50ms);
      for (int other = 0; other < std::ssize(heard); ++other) {
        if (Clock::now() < std::min(heard[other] + exchange_.patience, began + 10 * exchange_.patience))
          continue;
        if (to_send_.erase(other) + to_receive_.erase(other) > 0) absent.push_back(other);
      }
    }
    return absent;
  }

 private:
  [[nodiscard]] tcp::endpoint endpoint_of(int machine) const {
    return to_asio<tcp::endpoint>(exchange_.machines.at(machine));
  }

  asio::awaitable<void> pause(Duration length) {
    asio::steady_timer timer(loop_, length);
    co_await timer.async_wait(use_awaitable);
  }

  asio::awaitable<void> watch(int machine, Instant& heard) {
    while (to_send_.contains(machine) || to_receive_.contains(machine)) {
      tcp::socket socket(loop_);
      const auto [error] = co_await socket.async_connect(endpoint_of(machine), asio::as_tuple(use_awaitable));
      if (!error) heard = Clock::now();
      co_await pause(exchange_.patience / 10);
    }
  }

  asio::awaitable<void> keep_sending(int part) {
    while (to_send_.contains(part)) {
      try {
        co_await send(part);
      } catch (const boost::system::system_error&) {  // NOLINT(bugprone-empty-catch): it is not listening yet
      }
      co_await pause(250ms);
    }
  }

  asio::awaitable<void> send(int part) {
    tcp::socket socket(loop_, {endpoint_of(exchange_.own).address(), 0});
    co_await socket.async_connect(endpoint_of(part), use_awaitable);
    std::uint64_t run = 0;
    co_await asio::async_read(socket, buffer_of(run), use_awaitable);
    // Whatever else has the port, such as the lab while it winds up, is left alone until it hangs up.
    for (std::string unwanted(kChunkBytes, 0); run != exchange_.run;)
      co_await socket.async_read_some(asio::buffer(unwanted), use_awaitable);

    const Path path = part_file(exchange_.folder, part, exchange_.own);
    const Offer offer{static_cast<std::uint64_t>(exchange_.own), std::filesystem::file_size(path)};
    co_await asio::async_write(socket, buffer_of(offer), use_awaitable);
    std::ifstream file(path, std::ios::binary);
    for (std::string chunk(kChunkBytes, 0); file.read(chunk.data(), kChunkBytes).gcount() > 0;)
      co_await asio::async_write(socket, asio::buffer(chunk, file.gcount()), use_awaitable);
    char confirmation = 0;
    co_await asio::async_read(socket, buffer_of(confirmation), use_awaitable);
    to_send_.erase(part);
  }

  asio::awaitable<void> accept(tcp::acceptor acceptor) {
    for (;;) asio::co_spawn(loop_, receive(co_await acceptor.async_accept(use_awaitable)), asio::detached);
  }

  asio::awaitable<void> receive(tcp::socket socket) {
    co_await asio::async_write(socket, buffer_of(exchange_.run), use_awaitable);
    Offer offer;
    co_await asio::async_read(socket, buffer_of(offer), use_awaitable);
    const auto machine = static_cast<int>(offer.machine);
    if (!to_receive_.contains(machine) ||
        socket.remote_endpoint().address() != endpoint_of(machine).address())
      co_return;

    std::ofstream file(part_file(exchange_.folder, exchange_.own, machine), std::ios::binary);
    for (std::string chunk(kChunkBytes, 0); offer.bytes > 0;) {
      const size_t bytes = co_await socket.async_read_some(asio::buffer(chunk, offer.bytes), use_awaitable);
      file << std::string_view(chunk).substr(0, bytes);
      offer.bytes -= bytes;
    }
    file.close();
    const char confirmation = 1;
    co_await asio::async_write(socket, buffer_of(confirmation), use_awaitable);
    to_receive_.erase(machine);
  }

  const Exchange& exchange_;
  std::set<int> to_send_;
  std::set<int> to_receive_;
  asio::io_context loop_;
};

}  // namespace

Path part_folder(const Path& folder, int part) {
  return folder / std::to_string(part);
}

Path part_file(const Path& folder, int part, int machine) {
  return part_folder(folder, part) / fmt::format("{}{}", machine, kFileExtension);
}

std::vector<int> exchange_parts(const Exchange& exchange, const std::function<void()>& make_files) {
  return Exchanger(exchange).run(make_files);
}

}  // namespace seawall::lab::history
