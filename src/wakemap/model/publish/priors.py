"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-p;MXLH*)xBjYZvT<xjR<#-_b`l)~o2cTJvdKD|9{vB{@j{I}OzuwZJ9p+{#vcxFh;r~er$Ck^6;8hL?-RUltyaHvb{"
    b"-6H>mWZ&TdmgFA1|(GDE`5?G@j^Yn)9dD$ky_gw>a<v*BlPp?MJP?Z8h5D>#M+x0v=49sT(m*2Jyo4Jc&=uQAz|ctz<-"
    b"T=+mNB2xvkGURUEz$YL39D%rFnk*Bg!7#l8<<<0UW4=1LF)y?~p+`XP!K3lxu$0bIcvEg{UC=Z(o?dN0b!t#=v!*EPGq"
    b"i%OJwZ`1q&B^Suv$J-)J#?aUw<ghtyl9=DU0u&C*T)o}wJt7RcDudN^>{j+yI<Yj$guq=5;W$!39RmLVwl$4_9(r_*mt"
    b"LM57C$rJlZd5zqq^_n<P)N{rX?-&#Jbw?_-N~I-Tc(cE8{5o;g0-;%58$le}UIMFGR!zTrRWyNTXu`Rh6sBKA%VKdr~l"
    b"ANS)-_}*eaxHHhF)>-R$pU3N?{^Obo>PvPS|E$5%YK%X<^uo|u&*yW?cB4<9q6kI$@7U<N-R_JW;$2;670dJVc(hm94~"
    b"J;o?$10g+D%~DUQm2G3|HU(b%pN1abM4$ppQWQA}*}}f3M`0JJdLQTgiX?&VIie&ne+=YVk))n5K0eoL2by^Y_uyr$tX"
    b"z@cdLZC;aM>Gv~$MmHc_z&c_&g?Ni4a9PLnBDfo8O*kijhFunkJ@zVxm)aW4CCykEK4k+kA;oJ>Dhn8(G#NR5}H!KbOu"
    b"<CFPV`e!XIvvX$PbU-G^`qk*ID^r6JTslsr8vFo;XpIR@yU;!Z1sA*;do}4womk=#J=hbx+5)Hen|AB^Q-e0{r>2BqRA"
    b"DIFVyI?U%u=Q2IHw#afN(&-S1yr4f~_sa5OT)O`wt7dG2ZK*o5*ARJNX7TwWNKW0{!v8ZhpTsq?v}_@r(5G@AFXt|!;i"
    b"sbQFNBOuIl9N+RVF}*1K3$Hv)U&}J>d59DdH)#7CycCS%ceTi*-sC4>-}f)~?SvPvIFRpT&)eV4pSp~Rr1E!UJ~bSlrj"
    b"MujH#0^k<K8tr(8L;ycQ@veXn#YfoJdiqWO3Bz_QZ5Nk)8Y{l0v4pi4|Gt5x-cgOFKEOw>DxG=N_~26MisPSx{+wOGq3"
    b"<X$Aix-gr2v&;NGu<osdb_Tc&88NW?2R`&m%kH525^r<0!`kj8O)mY&dJ|{<S*%@|+{Xk@`@%YJwhR)EQn&AtLz9)L{*"
    b"|qIjV{`5VlC^u+<Nn3fWHK`6ffC~2+h@kqbgh@{to7&RaL^msjyc+KLaM&e)^0JB2d_rT?xEpBfO=pT&%5J^VTZ?!O)W"
    b"RTK@icq)p7s3b~cIz;SLjD|2%IGM>B`2`@^_tdp?c=!ari5ubb!XdcMAV(e2M{k0+ah{?;(Cok05>+Sh-v&wqPgA)*}g"
    b"Dc+vCc@^&Qhq>+Jx3@KZ0z~NIea$cK`}h@@&zSo-2N8iph~M8-qDZdI5cuzR&fJ3zG5Wva?RWY=w@?42{?k(%?7uXe-D"
    b"Qjh^I*2W67-Ay_?d2l!Lw(3qYT1UtEW>GC$jb(;^*~t=^ltDUs_Ft?QlLa)6cd1WZ(SLF}^Uz!*2AU3RgbnNw%yf=<n1"
    b"ot2Mqj5#^a&Rrk9C7@?IF`F5MrXuJLR7<~Vp`3h@)`Ru$qomnBH@oS9f+=2MP({Pt1Fp<gZn9xOmha(Ti2N2!S`1yxgo"
    b"jcmCXZ3j^2P?{d)bP3QouwPhYlSE(8u68*EMv8N@h}}_HD0k3_)7xx9Tt>|*9mazYE5&IRkDl19O_$cbd!LN$>r!F1>Z"
    b"YSw4gv=d-MAobeLz)o_u&EA%Fh}5oz#Qikje8v(}T~ZqXRG1J;mT8iW0h2R&et-S|9g>d#%U{-53HrB!dReSS7JLtu~R"
    b"f4-c#_5KzrA@9NY1d-V~1BBH+v$(JK?`r<Xi?q4{OQ-)xZC+RQ7|m=KC+oYDzZi@R)5ZDG-Qn3~Z>U`}Ir)&`pJ%<^wc"
    b"(MEhnUuT(i#lA=ERrp@c%~(spW(`O~t{)%OZ}Gr2zRx92WpSm{H1@uAmq{poZyWfa5U0x{TV%Yn5iQz7D#GRaOGLtP`2"
    b"VV0@|a9llN%f=ZPa64f1>EXz0|Cy|wUeih=XLw{dVpubW@&Z7E*n>1O_T4v?P6dwPbj74LEKl`gI-8#MQWD@T4oh8!co"
    b"l{nP&C$^CqIDg<d!s@BdT2T!<~ysQ;kZ8-S%&8lc>s|!3!<{pzvGlr3Gz2QHf>qM{f;rtSnYKYLlO&A5sae#wZj&u)+a"
    b"2{9;&)7hItJ6i_L)4?85=>54<#{r}^%vM@pc5%Utc+Xf*?R{gZtzt_C{Q)iux|s8Su<5m{CaIogepzbd|>p5{kDd0ODZ"
    b"oI`ETP;)LmVy@rmj;*@B`r#v<t!uiHUb{c>zSZNNuFf+Z<WJ)+;_;G_N)B|ks&r9xoPubut0e%8k7c%qYW(PU66b<caz"
    b"rU9L}dUvn?>(Iy7I%)b%k731R<Z|hIwL(gkBI*xj10#CYM630KYOJRR$o*nPyTh$>~P4Ol6it<Y>Z$;4yIjq7X8<f%O^"
    b"ZP*$sSEeHU>DqHHwYJ-+SEflU4;#E>62z;>4N=>&~-sCr^W}oIOQ}?K*TfTm;V0gKS85got|H`jUXEf3d(GJVKQIxLCJ"
    b"XPag46o<jZ9SvxbbC5KwLPZxhDIIT(H~B1q4sMKGH>AfMw?TD@EK8;q#TY5MQS=>B6!}|pJzrA^gJ+9Admz_0y@XtbqU"
    b"2_hi~8nSma*G1|645*N6n*;nmOlx;XC)$2x+DeOBp@r<Mmo1Jbo-P~O$@U}U<HPzgKS8PesM8|o4Zv%@Ar!$yxF|3VSZ"
    b"Rv?`XO`HA=#;Gh5aQ&F_LW)`@c0h_ng;wlSo@X_Cw7-g15`p(PB#I2t+90lvH%VCCh$o^9!uf;Hsidq4qAT=<dFUhv!!"
    b"V+;IvnD5kt8|vr;8+24UezC*BPUzwm|ir=Ukn(yo%KZmSf8_1=%G=t2l>pwkZ|@1H^CAH3RfQWxO*_{k*d&k{H+%-DGP"
    b"(CrobB6#;UTGg*Lyu-M#ZkYB4<hhx6@cYgKz<MGI{?ciXa*f1T4XK5Ht3jCSu_pked;dExld#$Li!`W;yw}S&O2=fsH{"
    b"4(aefp;CBB;22jWusi)Ars!lED(@zcQFVyyY-T^ap5H9O$R%(X#!TbOKD@hEY-y>+~M6%_IYvM?eq_Cx_dZI4Tt>&=bw"
    b"8id=S*m$MUhNAm1O)<~jo8<j61V5f~yL8BZ6D_c50?#-&OXzz>lkgXuVOQCy0;!;?u)0DX{Bjr5;TwPMg>+PxHM{ehR@"
    b"B{b0MM3?%asJ@`@W%GH@@O(cEi8|I;=_1wyhWyg`A>`MdjuFB%F3C~WB~2I+ae&!UN_YioDdQWkU$hi498cGAnt=nMjm"
    b"i@k&o(+<LB6h4rXpUOMC->;|28ct<mXc4pgO_X?Oh7(sn4d1y(0cseqCO62E&;Z;KP#_il-h24noG0c>?&WdY6|kJH7G"
    b"TA$w0B^e)={&S+*5x{vB?5iw}a^_p`I&AV#Kr6w5MFWztguOBU%@o2MZ@-e)@jd+CCiZ$?5L@@&sZ0?w7@axV(Rc^97@"
    b"8eJQIe&T4=?-;~B=$jTem$O(f57~cnJqxPK^+~iJRKwiJxr=)(?vQzj1GQ51r&zJzf&5o;QnKuKfrNar%P}klF6dsKwM"
    b"JX!16cM_5=hZdD7sQj%POwfA6?S0SG=>(*?Yr`?Zc=toC8_T_at<**s8jl2%9hj0l(65+I1^VE!tu<0qAQCLETZ{0UQu"
    b"iV+s_sLhm!YX`;%mC0gV-?@g5Ou)FV<MP7u8J5T2%a|;4PAf_Xk)(-GvMT?$N>dqCPM(Q0FObhFSqImQk?=G@EEO+hHL"
    b"Otb0Nv}>i}V-&R3`i7{kzrfUSHP*!AiSd+g(=~a5C&o9KU{0%37`G!<pem#~dkq+Il`17!FZ~M>%3x6ECbE#eQH)IrQ&"
    b"_F|$?uAn+p~I>DZYSXS?ek{5RMV#y{~9f!S|pAPs#7s4eneRlj!k_K3&F|L21G|hnO>!_xiTy~uNrkd|Z;IR+zxjJ%OT"
    b"!4(|$4~Z|S=xem^}s|8+ehTp>qh-Ww>5rdIw0r@ffPp!>&$ysUlgYx)V|X7*B0Cl;>jJzh`JZOi3i4A&DEt7Re*IPU0+"
    b"FB)&(Y|Nh#RzfOKDf3BpbW+tpud4_AQO)n7%zt0(=CP`ZfuDaNyjfgXVa*zW4Dc=@i*4<8!ld6<V%E$a_H1e!oAFoCWw"
    b";}!VEk2K&lUyth(J)UGSt0;~L<KIC2rSCU~7ZxF|!270lPs;@ZoTp;51pY!hPnj3>@6(B<cP_vOOf7G*g#M=}lDb2u(!"
    b"5-WN-iRC{}ycLz3YZly)OSXeoalsE9(dA_}ZBJWjzBQjx6uCj>w{Yt}70gWv?rKUJNG=ODj^(d<>q)e=x)p2<V7fVFEV"
    b"zU8lF)^XvLq$a@&ikv&7|wsIeM%jiNztmc#8Z@|z0I#?5(E(3dcGnD4_`^;A26e8q{oN0u|l>*)V!Y`kx`aL3=>hh|n0"
    b"f4mq(0%PMkf8yt9Wq&0@1<H^_}S@%_QZm}0c?YSW&khLnOX4nf~~IbmqgVEB0Nn&1wwRmNlKoaY!+dbYj<1YhstFUfbT"
    b"KS3ZB)n7x6_NQ~-={7()|miK(OUqPktOT{g_KocUaS2lce}l=(aOd#^4a!S5l|LvoRO&S^(v$NvI_1&DVa!EO`8lFyC&"
    b"8LMxN=Z^HD5&yNZZ()X`OT!W*+)J(&Ie6gGnZ+`j*Z9Ix<uIN{K}Z*A4d5l>Z*JlHnC}EwWVQeKg<o?g0vnD^(@#K-Bx"
    b"W-w2l-EYsr|2EsS|}zzdtnRzNjcg8}!28b+m`!i*O`ieEp{Dg~pAk7?%4wfAQ5@V6SZ~AE5bAnywoOW15t}S~zkn0u8o"
    b"}(E`@*pJPo3QNNG<PyC{)4r+m61qu9r0WB9G=ApTZ<20`SKWFaYT}D^cu)f!Daa&9Pd-o2Zv4yRWMajU4gvf4b0^@^Rl"
    b"xZ~{a9Jiv2J%gH6GMHjR!Ii^PeAi!T?7X_T7GD(Z`hI8R98s8-Zac}Gj&M(x}JZf`IUhSM*)&6_({ZK0UzK4rZVKAqDo"
    b"(|{0HWrh$MGl`v@Tg_m>k<D!>QAgj!~e<>EI@{j4wmn|Yk(5HPV$U!i~2TPVT&WhCCf-@i&<=P!J-{MY!^oxAd}&d1ZK"
    b"5yX&Rx;9&a4JQ5GXky~mr!~;ac6a6lkG2294E`MSRSE_9&SI3n`t&0gD_Gz2gg4%g2o;U@tS_Pw4soOye9qMe5I2x-1n"
    b"K%8EbuKO8yFuSb3?oQdc|M;&+ciX4lv$y=B9uU(Zuv~@SAdEg*;1S^`wHFh-aDhfi>Wo{9#0XZoK~l68h&Y=jld(@TIf"
    b"oMbU^4DSUFUI7?UX2M8q>Y6<fPxx4`ZpZHNyf^^PSbOY_XRfZk1b>%L|-#_Jt{{d=ss96"
)


def chances(table: bytes) -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(table)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
