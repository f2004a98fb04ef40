-- The filter `lua.mute`, which discards all that a server sends. haproxy.cfg says what it is for.

local Mute = { id = "mute", flags = 0 }
Mute.__index = Mute

function Mute:new()
    return setmetatable({}, Mute)
end

function Mute:start_analyze(_, channel)
    if channel:is_resp() then
        filter.register_data_filter(self, channel)
    end
end

function Mute:tcp_payload(_, channel)
    channel:remove()
end

core.register_filter("mute", Mute, function(class) return class end)
